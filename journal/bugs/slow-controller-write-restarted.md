# A write that took the controllers over 2 s never ended

Status: current

Found by a model, from two tests that timed out with `-race` on a loaded machine: `TestConcurrentCreationsHaveOneWinnerForEachName` and `TestDiskFromBeforeASoleSurvivorRejoinsIt`.

**Symptom.** Creations of allocations and keys had an unknown outcome after 6 s, with "context canceled", although the leader ran.

**Cause.** A client canceled each attempt after 2 s, to leave a paused controller. A running leader dropped that request, and began the repetition anew.
So a burst that needed over 2 s in all made no progress, and neither did one write whose commit and round to the nodes took that long. An earlier entry had blamed only the load.

**Fix.** A write that a controller has received keeps running after 2 s. The client asks the next controller as before, and when it comes back, it waits for the first request instead of sending another.
All requests end with the call. One without a connection is still canceled, so "unavailable" still means that nothing was applied. Reads are unchanged, because any controller answers them.

| Copies of the first test on one core, with `-race` | Passed before | After |
|---|---|---|
| 4 | 0 of 8 | 4 of 4 |
| 6 | 0 of 6 | 6 of 6 |

The second test failed with the same message when signals left it a tenth of a core that other work also used. It still fails there, and in 2 of 3 runs with a quarter, at a load average of 200.
The usual answer then is that too few nodes have recorded the change: its ten instrumented nodes share that process, and miss the 1.5 s of a round. That limit stays, because it bounds the refusal when nodes are paused.

**Test.** `TestSlowWriteIsAwaitedAndNotRepeated`. Both tests above are unchanged.

**Cost.** One goroutine for each request. No timeout has changed, so a write that needs over 6 s still has an unknown outcome.

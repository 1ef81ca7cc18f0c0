# Uploads without a write quorum were once refused after 8 s

Status: fixed in the tests. Each link of the cause was reproduced, but the failed run itself recorded no pause.

**How it showed.** `TestUploadSharesItsTimeoutWithAStalledRead` failed once in CI with `-race`, at a load average of 84. It requires each refusal within 5 s.
Two copies took 5.14 s, a restore 5.87 s, and the Go client's put and batch 8.2 s. Each had the right error. The test then passed 50 of 50 runs alone.

| Guess | Experiment | Result |
|---|---|---|
| The sixth member resumed late | Resume it after 3.0, 3.5, 3.7, 3.9 and 4.1 s | Wrong: no call took over 4.51 s |
| The test's own process stalled | Stop it for 1.3 s, from 3.8 s | The same pattern: 5.11 s through the gateway, 6.5 s for the copy and the restore, 7.2 and 9.1 s for the put and the batch |
| Another test of that process stalled it | `gctrace` on the whole package | Two collections waited 3.8 and 9.5 s for one goroutine, during `TestFileOfSeveralBlobsSurvivesFourLosses` |
| | That test alone, beside a goroutine that stops the world every 50 ms | Four stalls, of 0.3 to 2.2 s |

**Cause.** That test held a file of several hundred megabytes in memory, twice. The race detector cannot be preempted while it marks such a buffer, so a collection that begins then stops every test of the process.
The client counts the end of its own pause as progress, as it should, and waits for another 4 s. Splitting `test` by area had left these two among only seven tests, which made the overlap likely.

**Fix.** The large file is streamed in and out, and compared by its digest. The same experiment then showed no stall above 0.3 s in two runs, at a load average of 120. A pruning test with 120 MiB streams too. No limit changed.

# A write that waited at its coordinator replaced later saves

Status: superseded by [conflict-rule.md](../conflict-rule.md)

Found by the fault test, in the episode `controllers-drain`, by the rule on long overlaps.

**Symptom.** A small S3 put took 2.7 s during a recovery of the controllers, and replaced a put that had begun 1.2 s after it. Its gateway served reads throughout.

**Cause.** The record does not show the write's route. By reading, two defects each allow it, and a test shows each:

1. A coordinator with a stale map or without links gets no reply for the base version. When it continued, it took the base from its new ballot. The origin's own read applied only to a later attempt.
2. A bound from the members was discarded at the next change of the epoch.

**Fix.** A coordinator returns a write for which it had no base version within 500 ms. The origin repeats it with the base that it has read meanwhile.
If that read was late too, it [backdates one](late-base-versions.md). A bound survives changes of the epoch.

**Test.** `TestHomeWithLateMapReturnsWriteWithoutBaseVersion`, `TestConflictCheckCoversWholeWrite/delayed-put`, `TestBaseBoundSurvivesChangeOfEpoch`. The simulator has the returned writes, but no backdating.

**Cost.** Such a write takes another ballot, and three rounds for a backdating. The wire is unchanged: the home answers as for an outdated known version.

**Open.** A write can still miss a conflict within those 500 ms, or if its request is delayed on the way to a gateway or home. Neither knows that age.

**Failed attempt.** The 500 ms were lowered to 25 ms. The simulator passed, and three runs of contended puts on loopback changed by +2 to -14%.
But every first write over a round trip above 25 ms is then returned and backdated. In virtual time, with three round trips for the backdating, one took 684 ms instead of 81 ms at 40 ms, and 1.7 s instead of 0.2 s at 100 ms.
The conflicts of all those writes would also depend on the members' clocks, by a path that the simulator lacks. It was not kept: the window must exceed a slow round.
For a delay before any server has the request, [no fix is possible](late-base-versions.md).

# A write that waited at its coordinator replaced later saves

Status: current

Found by the fault test, in the episode `controllers-drain`, by the rule on long overlaps.

**Symptom.** A small S3 put took 2.7 s during a recovery of the controllers, and replaced a put that had begun 1.2 s after it. Its gateway served reads throughout.

**Cause.** The record does not show the write's route. By reading, two defects each allow it, and a test shows each:

1. A coordinator with a stale map or without links gets no reply for the base version. When it continued, it took the base from its new ballot. The origin's own read applied only to a later attempt.
2. A bound from the members was discarded at the next change of the epoch.

**Fix.** A coordinator returns a write for which it had no base version within 500 ms. The origin repeats it with the base that it has read meanwhile.
If that read was late too, it [backdates one](bug-late-base-versions.md). A bound survives changes of the epoch.

**Test.** `TestHomeWithLateMapReturnsWriteWithoutBaseVersion`, `TestConflictCheckCoversWholeWrite/delayed-put`, `TestBaseBoundSurvivesChangeOfEpoch`. The simulator has the returned writes, but no backdating.

**Cost.** Such a write takes another ballot, and three rounds for a backdating. The wire is unchanged: the home answers as for an outdated known version.

**Open.** A write can still miss a conflict within those 500 ms, or if its request is delayed on the way to a gateway or home. Neither knows that age.

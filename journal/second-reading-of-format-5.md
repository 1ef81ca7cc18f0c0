# A second reading of the tests that format 5 changed

A model that wrote none of these changes compared them with the documented promises, at 2f8f97af. It only read the code, so no failure below has been reproduced.
The *false conflict* is the first exception in [Conflicts](../docs/guarantees.md#conflicts): no reporter had the commit of a write of one round, and fewer than 7 held it.

| Change or test | Verdict | Reason |
|---|---|---|
| `TestOldDiskAmongSevenHolders…` (6004442f) | Matches the guarantee | It requires the conflict without a commit, and success with one. The guarantee itself is weaker than at format 4, where one old disk caused no conflict. |
| The simulator's check of lost updates | Stricter | A batch of width 3 now counts only on reported evidence. |
| The simulator's check of false conflicts | Permits more | It is exact if it knows the reporters of `Prepare`. For a base from a read, it assumes 4 silent members, so even 10 holders are no evidence, and 5 commits are needed. For an earlier `Prepare` it assumes 3. It does not check the wait of 100 ms. Scenario tests with mutants cover the second read and the wait. |
| `mayBeAmbiguous` in `test/faults/checker` | Permits more, with 4 impaired nodes only | It ignores the cluster version, the write's size and the membership. An outage of any process, also a controller, counts as a lost commit. That excuse never expires, even after later acknowledged writes. |
| The same function | Can reject a permitted conflict | It counts only injected faults. Three healthy members that have not yet answered `Accept`, and one failed holder, suffice for the false conflict. |
| `TestConflictsMatchOverlapsDuringFaults` (unchanged) | Can now fail, rarely | It has no such exception, pauses 4 members, and kills all 10, which loses unsynced commits. After a restart, the first 7 reporters may include one that lacks the batch. An overlapping write or a recent unknown outcome usually hides this. It runs only with `OSTRAKA_LONG_TESTS`. |
| `test/saves` (unchanged) | No injected fault causes it | After its faults, it writes other paths, tolerates the error, or overwrites committed files. Consecutive overwrites, as in `TestSequentialWritesThroughDifferentGatewaysNeverConflict`, fail only if load delays every commit and makes 4 members late or silent. |
| `test/mount` (unchanged) | No case found | Saves and appends have conditions, which replace this check. `TestRandomFaults` stops at most 3 nodes, and accepts a refused save that has its conflict copy. Not every test was read. |
| Kept files: 4 to 2, and 2 to 1 (cb30080e) | As strict | Format 5 keeps no moved file. The fragment counts and the values of format 4 are unchanged. |
| Fragments: 2 to 4, and four former `KnownBug` tests | Stricter | Format 5 must keep the earlier versions of files on 7 members. The four tests expect the counts that their comments gave for a fix. |
| The deleted script about copies with many extents | Acceptable | It passed before its deletion. Its replacement requires zero `CheckStripes` instead of a time, but omits the many extents and the last put and deletion. |
| The deleted script about released content | Less strict | It still failed, with 3 contents instead of 2. Its replacement reaches 2 by omitting the put before the members stop, and does not check that no file is reported as lost. The third content follows the search in `docs/protocol.md`, and is no loss. |
| The known issues that cb30080e removed | Incomplete | The three about space are fixed only from format 5. A cluster stays at version 4 until `ostraka cluster upgrade`, and the two scripts' cases have no test there. |
| The test of read-ahead (cfea4be9) | Acceptable | The limits and workloads are unchanged, and the added delay is at most 8 µs of virtual time. It now covers only downloads in the order of their offsets. Other orders can still cost the product 15%, which no document rules out. |

## Required changes

1. `docs/go-client.md` still says that a write never conflicts with one that was acknowledged before it. That and row P5 of `docs/guarantees.md` ("Each conflict has an overlapping write") need the exception.
2. `TestConflictsMatchOverlapsDuringFaults` needs the same exception, limited to a predecessor that was acknowledged next to a fault of 4 or more members.
3. The replacement of the script about released content needs the omitted put, the count of 3, and the check for lost files. Its bug report should say that the expectation changed.
4. The known issues need a row for the three bugs about space at cluster version 4.

It would also be better if `mayBeAmbiguous` ignored outages of controllers and clusters below version 5, and if the simulator recorded the reporters of a read.

## What followed

All four are done. The test of the third runs at both formats, with the timeout for lost files: at format 4 an intact file still counts as lost, which the known issues now list.
[Dated commits](base-version-in-doubt.md) have narrowed the false conflict. `mayBeAmbiguous` ignores controllers, and its excuse ends with a later put. The fault test runs only at version 5.
The simulator still does not record the reporters of a read.

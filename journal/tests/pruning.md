# Independent test of pruning and bounded blobs

A tester who had not written [pruning without all ten members](../pruning.md) read its code and its replaced tests, and tried to break it for about 10 minutes. Most experiments ran the nodes' code in virtual time.

| Experiment | Result |
|---|---|
| 1,500 versions of one path, beside one lost file | **Bug, fixed.** 969 fragments remained after 45 s, where 3 should. One release covers about 100 versions, and the pass then moved on. The pause before the next pass grows with the kept files, so a file that is saved often could outrun it. A pass now repeats a page until its paths are done |
| The byte counts of an idle allocation of format 2 | **Bug, fixed.** They needed a write, which a full allocation never gets |
| A repeated S3 request confirms the file of its first attempt | **Bug, found by reading and fixed.** It asked only the owner's group about blobs in data allocations |
| The pruning member is paused in a check. Another takes over, a further file is lost, and the first resumes | It releases nothing that it should keep |
| 10,000 kept paths with three members down | All are released within 40 s of the return of an eighth member. By the code, the pause between passes adds 10 ms for each kept file, so 17 minutes for 100,000. That size was not run |
| Full members delete fragments ahead of their history | No schedule waited long enough to reach this. A new one does: 616 blobs in 200 schedules, none of them still referenced, and all schedules converge after further faults |
| A part copy across the boundary of two blobs, read with four members down | Correct, on real processes |
| A lost file with a kept version is renamed | The kept version is released, because its path is deleted. The earlier rule did the same. The manual now says so |

`log` with kept files was not tried.

## Replaced tests

Most replace "the horizon has not passed" by "the earlier content is readable", which is stricter. The simulator's check now covers every released version instead of one for each path, with 8 holders in place of 10 by design.

One reproduction on real processes, of a lost-file timeout that two files shared, relied on one lost file to block the prune of another path, which is now impossible.
Its adaptation passes, but also on the release that has the bug, so it proves nothing. `TestTimeoutOfARestoredFileDoesNotApplyToALaterLoss` has the original's steps instead, and fails if the timeout is shared.

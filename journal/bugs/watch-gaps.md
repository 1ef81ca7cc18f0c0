# A watch misjudged the gaps of the log

Status: current

**Found by** independent tests, by models. In `snapshot_watch_cannot_resume_after_idle_versions`, `watch --since` exited with 6 although only snapshots, locks or prunes were pruned.
In `access_watch_from_before_grant_waits`, it waited for the next change before it reported that the key's grant hides the version.

**Cause.** The watcher took any gap before the first entry for a lost change, and saw no gap without an entry.

**Fix.** It also compares an empty page with the allocation's version, and asks the state whether a gap changed a file. From [format 4](../format-4.md), the state counts the last pruned versions that changed none.
A count, unlike a version, is safe at its zero value, which an allocation of format 3 has. Members omit the field in their answers to clients of wire version 3.

**Tests.** `TestRulesOfFormat4/idle-versions` and `/grant`, `TestAnswerToThePreviousReleaseOmitsNewFields`, and the mutant `pruned-change-counts-as-idle`.

**Cost.** One read for each gap. Versions that were pruned before the upgrade still count as changes if a file has changed since.

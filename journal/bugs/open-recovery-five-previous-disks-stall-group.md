# Five members vote on empty directories, and then all return to their previous disks: the group has five voters, so its files are unavailable

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/recovery_five_previous_disks_stall_group.py`.

Found during [work that was not merged](../unmerged-work.md). Its script has the steps.

**Why the previous disks cannot simply vote.** Their successors have voted, so they may lack promises and acknowledged writes. Only two of the five current voters need have a write that 7 stored, and it would then look unacknowledged.
A fix needs evidence that no write was acknowledged in between, which no process records. Until then the group waits, and destroys nothing.

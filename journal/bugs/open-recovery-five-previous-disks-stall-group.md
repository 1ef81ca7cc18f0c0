# Five members vote on empty directories, and then all return to their previous disks: the group has five voters, so its files are unavailable

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/recovery_five_previous_disks_stall_group.py`.

Found during [work that was not merged](../unmerged-work.md). Its script has the steps.

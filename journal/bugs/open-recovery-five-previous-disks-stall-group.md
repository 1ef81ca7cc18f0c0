# Five members vote on empty directories, and then all return to their previous disks: the group has five voters, so its files are unavailable

Status: open. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/recovery_five_previous_disks_stall_group.py`.

Found during [work that was not merged](../unmerged-work.md). Its script has the steps.

**Why the previous disks cannot simply vote.** Their successors have voted, so they may lack promises and acknowledged writes. Only two of the five current voters need have a write that 7 stored, and it would then look unacknowledged.
The five voters do meet each write quorum, so equal histories on them suggest that nothing was acknowledged in between. But those two may have undetected old disks, which the fault model allows, and the read would then be stale.
Five disks are lost here, which is one more than a write survives. The group waits, destroys nothing, and serves again if one of the five later disks returns.

**Failed attempt.** The controllers registered an old disk beside 5 running voters instead of 6. The script still failed, because a member's admission needs 6 voters too.
The controllers' model failed in 4 of 150 schedules: a registration ended the vote of a disk that was only unmounted, and left its group with 5 for good.

# A recovery forced a refused deletion onto full members, whose stores then blocked

Found by an independent test, by a model, during [work that was not merged](../unmerged-work.md) (`node_full_members_stall_deletions`).

**Symptom.** With three members on full filesystems and three down, `rm -r` of 3,000 files had an unknown outcome. The three full nodes then stopped answering, so small deletions and `ls` failed too.

**Cause.** The four members with space accepted the batch, and its certificate with it, because it had no fragments. The next recovery had to keep it. A member cannot refuse a kept batch, so the full ones wrote it, and their logs waited for space.
Four full members had the same effect without any that was down, because a recovery keeps a batch that six members hold.

**Fix.** While each write quorum needs a member that is low on space, the coordinator treats a batch that members may refuse in three ways:

- It takes no fast path, and gets its certificate only after 7 members have accepted it, like a batch with fragments.
- The members with space get it only once they and its acceptors are 7.
- Unreachable members count with the refusals, so the caller gets "no space" at once.

The first two only delay messages, and the rules of acceptors and recoveries are unchanged, so the models need no change. In the script, `rm -r` is now refused without effect, and the small deletions and `ls` succeed.

**Rejected without a trial.** Letting members refuse a kept batch would spare their stores, but nothing could then be committed, not even the prune that frees space.

**Tests.** `TestNoRecoveryKeepsADeletionThatFullMembersHaveRefused`, `TestLargeDeletionNeedsOnlyOneOfFourLowMembers`, three mutants, and the simulator's `TestChangesThatNeedFullMembers`, which passed 300 schedules.

**Cost.** In that state a deletion, rename or spread save takes up to three rounds instead of one. A deletion that exceeds the members' budget is now refused also where a recovery would have found the space for it.

**A late reply.** An independent test, by a model, paused one of four full members during the `Prepare` (`operator_late_full_member_lets_deletion_block_nodes`). With three known to be low, the batch went to all, six accepted it, and a recovery forced it onto the four.
Beside a low member, one that has not reported its space in the term now counts as low for the order of delivery. It refuses nothing earlier. A case of the first test, and the mutant `late-member-has-space`, cover that.

**An idle ballot.** That tester also noted that disks can fill while a gateway keeps its ballot, with the same effect. After a second without a decision, an operation on a prefix or with over 64 changes now takes a new ballot, whose replies report the space.
That costs it one round. A further case of the first test, and the mutant `idle-term-trusts-its-space`, cover it.

**Many small deletions at an idle ballot.** A later independent test, by a model, sent one `DeleteObjects` of 1,000 keys to an idle gateway (`core_idle_gateway_delete_objects_blocks_nodes`). Each key is an operation with one change, so none took a new ballot, and their shared batches blocked the four stores.
After an idle second, an operation without inline data that is not the first now waits for the next decision, whose replies report the space. That costs such a burst one round.
Letting 64 changes precede that decision was tried first, and the script still failed in 3 of 4 runs.
That decision may lack the reply of a full member, so it also ends the earlier reports of the members that have not accepted it. Both rules only delay messages.
The script now passes with keys of 1,000 bytes (4 of 4 runs) and of 100 bytes (1 of 1). With 240 bytes, the settings can be changed, but a later `rm` of one file gets "no space" (2 of 2), also without the idle ballot (1 of 1).
Presumably the deletions that fit have used the log's headroom, which was not checked. That is the [refusal below](#why-a-large-deletion-can-still-be-refused), for a small deletion.
`node_deletions_exhaust_headroom_of_full_members` shows it without a burst: on filesystems of 64 MiB, a deletion got 507 after 74 to 131 others (20 of 20 runs).
The tests are in `internal/replication/coordinator/low_space_test.go`, with the mutants `idle-term-judges-each-operation-alone` and `space-report-outlasts-a-pause`.

**Limits.** The first operation after a pause goes to all members if it has up to 64 changes, whatever their size, and so do [saves with inline data](open-idle-save-blocks-full-members.md). The coordinator learns of low space from replies. It sends the batch to all at once if the disks have filled within the last second.
If some low members accept the batch and others refuse it, the outcome is unknown, and a recovery keeps it if six have it.

## Why a large deletion can still be refused

A deletion moves each file's record to the earlier versions, so it needs space before its prune frees any, and a write needs 7 members that have stored it.
The script's first step therefore still fails, as does `TestKnownBugFullMembersRefuseALargeDeletion`.

- `rm -r` could divide a refused deletion, as the work that was not merged did. But it promises one version, and on a filesystem that another program has filled, the first parts would use the space that later small deletions need.
- `TestKnownBugDeletionNeedsMembersWithSpaceForTheirHistory` needs members that vote without the batches before. That work built this as accepts above a gap, a protocol feature with its own model. [Copying the history regardless](full-members-block-deletions.md) blocked the stores.

# One save at an idle gateway blocks the stores of four full members

Status: open, after a real attempt. Found by an independent test, by a model (`core_one_save_blocks_full_members`). The format 3 release has it too.

**Symptom.** A gateway kept its ballot while another program filled the filesystems of four members, each of 64 MiB. A PUT of 200,000 bytes then got 500 instead of 507, and the four stores waited for space.
Until that program freed it, `ls`, `rm` and changes of the settings failed, also in another allocation. Nothing was lost.

**Cause.** The coordinator learns of low space only from replies, and [a save with inline data does not wait for any](recovery-forced-refused-deletion.md). Six members accept the batch, and four refuse it.
A recovery keeps a batch with six holders, and no member may refuse a kept batch. Its fragments then exceed the headroom of the log, which is 1/512 of the capacity, up to 512 KiB.
With filesystems of 320 MiB, the same save got 500 and was applied, and all other commands succeeded (1 run). By reading, concurrent saves can exceed that headroom too.

**Attempt.** `chooseChild` did not keep a batch for its six holders if four witnesses lacked it and were low on space. Its two other rules, for a certificate and for the fast path, were unchanged.

| Case | Before | With the attempt |
|---|---|---|
| The script, with four full members | 500, and the stores block | 500 without effect, and all other commands succeed (3 of 3) |
| The script, with three full members and one down | Not run | 500, and deletions and settings still fail (2 of 2) |
| A client dies after six sends, and the other four members are low on space but have refused nothing | The write is completed | It is rolled back |

The tests of the coordinator and of repair passed. The attempt was not modeled or simulated. It was dropped for the last two rows:
it breaks the [promise](../../docs/protocol.md#recovery) that a recovery with all ten answers completes a batch at six holders, and it ends the hang only while all full members answer and none has restarted.

| Option that was not built | Why not |
|---|---|
| A save takes a new ballot after an idle second, or goes to five members first | It adds a round to such saves in every cluster with free space |
| Full members acknowledge a kept batch without its fragments | A certificate would no longer mean 7 holders |
| Nodes tell idle coordinators of their space, directly or through the map | It needs a new message, and misses a filesystem that fills just before the save. It is the most promising one |

**Tests.** `TestKnownBugRecoveryForcesTheSaveOfAnIdleBallotOntoFullMembers` shows the unknown outcome and the forced fragments. Its stores are in memory, and do not block.
`TestNewBallotSendsNoSaveToFullMembers` is the control.

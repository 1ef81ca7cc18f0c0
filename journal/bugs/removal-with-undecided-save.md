# `nodes remove` refused four nodes that died during a save

Found by an independent test of membership, by a model (`membership_remove_refuses_four_lost_nodes`).

**Symptom.** The command said that the nodes "may have the last copies of some data", although the other six had everything. Saves failed until `--replace-after`.

**Cause.** The failed save left a tentative batch on all six survivors, so none counted as up to date. Deciding it needs a seventh member, which needs the removal.

**Fix.** Before it refuses, the guard asks the survivors for a digest of their tails. A node gives one only if it has every fragment of them, staged ones
included. Six members with equal committed histories and equal tails have every acknowledged write. Ignoring the tails would be unsafe: a tentative batch may
have been acknowledged, and its other fragments may be on the lost nodes. So members whose tails differ still cause a refusal.

**Tests.** `TestFourMembersThatDiedDuringASaveAreRemovedWithoutForce`, `TestEqualTailsNeedSixMembersWithOneHistoryAndAllFragments`,
`TestMemberWithoutTheStagedFragmentsOfItsTailIsIncomplete`.

**Cost.** One more round of reports before a refusal, with two optional JSON fields. Nodes of the format 2 release send no digest, so the refusal stays with them.

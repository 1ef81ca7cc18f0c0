# `nodes remove` revoked running nodes without a drain

Found by an independent test of membership, by a model. Scripts: `membership_remove_abandons_drain_on_restart`, `membership_remove_skips_drain_of_slow_nodes`, `membership_remove_blocks_its_own_drain`.

**Symptom.** Three nodes that restarted during their drain, or whose syncs took 0.6 s, were revoked with exit code 0. Two lost disks then destroyed a
repaired file. A command that named two dead nodes and a running one never ended.

**Cause.** The command and the controller's guard took a node for down if its report missed a round of 500 ms, and the wait for the drain ended on any
down node. All drains preceded all removals, although a handover needs the votes that only the dead nodes' replacements bring.

**Fix.** Heartbeats decide whether a node runs. A begun drain ends only when the node is empty. Nodes that need no drain are removed first. A refusal
for lack of evidence, such as a late report or an epoch that members have yet to verify, is retryable: every removal now raises the epoch, so the next
one would otherwise fail by chance.

**Test.** `TestRemovalRevokesALostNodeFirstAndOutlastsARestartOfADrainingOne`, `TestNodeWithHeartbeatsAndWithoutReportsIsNotRemoved`,
`TestRefusalOfARemovalIsRetryableWhileRunningMembersAreUnverified`.

**Cost.** The command waits up to 10 s to tell a slow node from one that has just lost power. A node that dies during its drain needs a second `nodes
remove`, or `--replace-after`.

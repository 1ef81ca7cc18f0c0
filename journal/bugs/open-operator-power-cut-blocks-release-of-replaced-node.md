# A power cut interrupts a save on one node, which is then replaced: it keeps its data, and the status stays `degraded`

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/operator_power_cut_blocks_release_of_replaced_node.py`.

Class: space, with a false alarm. A regression of 7e286fbe; ddfcc8e becomes healthy by itself. Promises: C6 and P3 (an unacknowledged write is undone everywhere), O17. Trigger: a power cut during a save that has reached only one node, and that node stays down for longer than `--replace-after`. No disk is old.

Got: the node returns, keeps all its data of the group, and the status stays `degraded`: "keeps data of group 1, which the controllers do not know, or the group's members lack; restore controllers that know it, or erase it with `discard-group --force`". The members lack nothing that was acknowledged, and a restore of the controllers would be harmful advice. Control (no interrupted save): healthy. The journal (lost-tail-was-released.md) names this cost; that commit adds nothing on it to docs/.

Cause: `checkRollback` (internal/node/rebuild/release_tail.go) takes over three restarted witnesses for possible old disks. Every power cut restarts all ten.

Fix: if the trade stays, give the case its own finding, which names the allocation, version and paths of the batch, and list it in docs/known-issues.md.

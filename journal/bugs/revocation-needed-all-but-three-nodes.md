# A revocation needed all but three nodes

Found by a model, in a review of [the rule for recorders](recorders-and-verifiers.md), of which it is a regression.

**How it showed.** With 4 nodes down, a revocation, a reduction of a grant or a gateway's removal applied, but exited with 5. Among 600 nodes that is the normal state.

**Cause.** Any 6 nodes verified a state, and two of them may have old disks, so only 3 could miss the change.
No rule escapes that sum: nodes that were down cannot tell an old state from a current one. So more nodes may be absent only if more must verify.

| Verifiers | May be absent | Verdict |
|---|---|---|
| Three quarters | Three quarters, as the release promised without being safe | No key would work after a power cut with a rack down |
| A third, and 3 | A third | Changes clusters of 12 nodes, and writes do not survive one of three racks anyway |
| A quarter, and 3 | A quarter | A group with 8 heard members would no longer serve |
| 6 members of one group | 3 of each group | 4 replaced members and 2 old disks are 6 members of an outdated record |
| A quarter and 3, or 8 members of one group (chosen) | A quarter, and 5 of each group | 8 members confirm that the record is the latest |

Below 20 nodes, 6 still verify. Applied from 16 on, the rule broke five tests in which 6 of 16 nodes must suffice.

**Growth.** An image from when the cluster had 16 nodes is verified by 6, which may all have been down while it grew to 600. So growth is a change of the quorums, and needs a quorum of the earlier size:
`Header.AbsenceLimit` stays at each join, and the leader raises it after a round in which no more nodes were absent than it allows. A node records the number of nodes, and a recovery expects the highest that it hears.
A state without the field, from the release or from empty controllers, takes its present size as recorded.

**Other thresholds.** Those for keys, names, joins and a pause of repair grow with a third of the nodes, and need no more. A recovery's wait for all but 5 nodes is the release's, and an admin ends it by name.

**Tests.** `TestLargeClusterHidesNoAcknowledgedRevocation` and `TestRevocationIsAcknowledgedWithoutOneOfFourRacks` in the model, `TestRevocationIsAcknowledgedWhileAQuarterOfTheNodesIsDown` on the server, and four mutants.

**Cost.** Two promises of the release stay broken, [as one of them must](open-controller-quorums-contradict.md). From 20 nodes on, controllers that have started wait for more than 6 nodes: 153 of 600, unless 8 members of one group call. With fewer left, a removal needs `--trusted-key`.
The header has an optional field, and each fourth new node costs a round of syncs.

# An independent test of the recovery without a force

Status: current

A model that had not written [the mechanism](../recovery-without-force.md) read it, and ran four scenarios on real processes, once each. They took about 5 minutes together.

| Scenario | Result |
|---|---|
| An old backup; five retired nodes are removed again with `--trusted-key`; `allocation delete --force` before any node has called | The deletion was refused, and all 60 later allocations read. |
| Ten mistyped `--unlisted` names while the holders of `film` are down; a second `film`; adoption, a grant, and a restore of a backup from before the adoption | The false names ended the wait, as any false declaration does. Both allocations were then served under provisional names, and the adopted names and the grant survived. |
| Names are deleted and created up to three times just before a power cut; old controller images; five failed mounts, three times; a return to an image from the wait | No old content and no false "not found". Every file read once the disks were mounted. |
| Seven empty machines with the names of real nodes start beside a restore | The real disks kept the file. |

The tests in `lost_nodes_test.go` and `discard_test.go` assert the opposite of the expected failures that they replaced. The other rewritten tests were not compared with their originals.

## Findings

**One old disk could hide a new group.** A verification tolerates 6 unreported nodes, or a quarter, and only one further node had to record a group. Tolerating fewer would stop creations after more restarts.
So from 12 nodes, a creation now needs two further recorders. That costs a sync round for each new group, and refuses a creation while only 7 nodes run. Two old disks beside 6 unreported nodes and old controllers can still hide a group that only those 8 saw.

**A restart while 6 members of one group are down stops all creations**, even if that group is empty, and those members are not replaced. The last release went on. That follows from the rule: the 6 could serve an allocation that an old state lacks.
Starting or removing one of them ends the wait.

A replica with only a tentative batch is kept while the members of its group ID lack the allocation. That now has a test.

# A recovery without a force

Status: current

## Problem

A recovery blocked the whole cluster until every group was confirmed, and `finish-recovery --force` was the only way out. It named nobody, so the controllers then acted without evidence.
Six expected failures came from it: it denied the allocations of down nodes, gave up unmounted disks, let an old disk vote, could issue a group ID twice, left two holders of a name to the clocks, and accepted a revoked key.
A seventh came from `discard-group`, which named no node either. Eight overlapping predicates decided what the state was good for.

## The rule

Nothing is denied, invalidated or erased until its holder has been heard, or declared lost by name. One function computes the phase, and one table says what it permits.

| Question | Options | Choice |
|---|---|---|
| How many nodes may a recovery leave unreported? | 6, which is no write quorum; 5, which is no read quorum | 5. With 6, one holder that is declared lost or has an old disk leaves six others that could serve a denied allocation. With 5, no number of lost or old disks matters. |
| And a verification after a plain start? | The same; 6 or a quarter | 5 alone was tried, and stopped creations after a restart with 6 of 16 nodes down, which the last release permits. So 6, or a quarter, still suffice, but only with 6 heard members of every group. |
| When does a group serve before that? | Never; with 6, 7 or 8 members | 8. Never would stop 600 nodes for one rack. Four replaced members and two old disks are 6 members of an outdated record. With 8 it takes four old disks. |
| A group that has lost 5 members | Discard it by a command; confirm it | Confirm it once every node is heard or removed. It is then an ordinary lost group, and `allocation delete --force` names what is given up. |
| A declaration before the revocations are known | The key in the secrets file; a start option with the nodes; one with a key | `--trusted-key`. The key in the file may be revoked. A forgotten list of nodes would remove their successors at the next power cut, and empty controllers cannot know that it was applied before. A forgotten key removes nothing by itself. |
| Nodes that no heard node knows | Ignore them; count them | Count them, and let `--unlisted` name them. Without that flag, a mistyped name would end the wait for another node. |
| Two holders of a name | The later time; wait for a tombstone; a link to the predecessor | The link. A tombstone can be late after a power cut. Unrelated holders both get provisional names. |
| A repeated group ID | A larger random leap; a lineage | A lineage of 63 random bits. A node with the other lineage keeps its data, and the status names it. |

## Disk IDs

A second failure of a mount exposes the store that the first one created. It is neither empty nor current, and it counted as the node. Now only the disk with the latest known ID is heard.

Giving a predecessor its vote back after its successor has registered was considered, and not built. Members admit a successor one allocation at a time, so the controllers cannot know that it never voted.
Instead, a successor does not register until every group of the node is known and has 6 other running voters. The predecessor keeps all its votes until then, and supplies fragments afterwards.

A node with its own store now gets a new certificate in every phase. Before, five intact disks with replaced certificates could not be heard, and the recovery could not end without them.

## What the simulation found

Its first version drew faults independently, and passed 1,000 schedules without a wrong answer even when every group was confirmed unheard. Nodes came back too soon to hold outdated records.
A step that moves a group on, rolls the controllers back, and starts the stale nodes first finds that mutant within 150. It then found two faults in 600 schedules:

- An image of the controllers from an incomplete phase keeps the provisional proofs of the nodes that had registered. After a return to that image, their own later restarts refuted them, and five intact disks were invalid.
  A refutation now ends only the refuted incarnation, and leaves the disk that the peer saw valid.
- A name was denied while its one remaining claimant had a provisional name. A name is no longer denied while any allocation claims it.

A third took 4,000 schedules, and showed in four. An empty disk needed no voters if the map called its member joining, or five members joining or removed. But the map lags behind an admission, so that ended the sixth vote.
Only an earlier state of the same disk is exempt now, or a group with five members that were removed by name.

## Limits

- Removed nodes that start beside older images of the controllers, while all who know of the removal are down, verify that state. No running process has any evidence against it.
- A verification that leaves 6 nodes unreported misses a new group if only 8 nodes ever saw it, and the other two have old disks ([the independent test](tests/placement.md)).
- A false declaration can still cost a group: of two lineages with one ID, one is served, and the other only kept.

# The recorders of a change intersect the verifiers of a state

Status: current

## Problem

Controllers with an old state learn of a lost change only from a node that has it. Three thresholds had grown separately, and each left a wrong answer:

| Change | Recorded by | Relied on after | Effect |
|---|---|---|---|
| A revocation | 7 nodes, and over a quarter | Any 6 nodes | The key worked again |
| A new group | 8 nodes, and two more than a quarter | All but 6, or three quarters | Two old disks hid it, although the fault model allows two |
| A pause of repair | Any number | | A recovery undid it |

## The rule

The nodes that sync a change before it is acknowledged, and those that call before a state is trusted, have three nodes in common. Two of them may have old or empty disks.

| Nodes | Verifiers | Recorders of a key, a gateway's removal or a pause | Recorders of a group |
|---|---|---|---|
| 10 | 6 | 7 | Its write quorum |
| 12 | 7 | 8 | 8 |
| 16 | 9 | 10 | 9 |
| 600 | 301 | 302 | 153 |

| Split of the nodes | Verdict |
|---|---|
| 6 verifiers, and all but 3 record | At 600 nodes, more than 3 are always down, so no revocation would be acknowledged |
| Three quarters verify, and a quarter records | With one of three sites down, a restart of the controllers would lock out every new client, although the files are readable |
| Half each (chosen) | Neither waits until half of the nodes are down, when most groups are unreadable anyway |
| A further phase for keys, with 6 verifiers for the rest | Nothing can be used without a key, so that phase would permit nothing useful |

A group keeps the lower threshold, because only a complete state, with three quarters, denies a name, and because creations are frequent.
The rule replaces the separate wait for changes of grants. A node's lookup of a key was exempt from the verification, and no longer is.

The deletion of a lost allocation follows the same rule within a group. Seven members have each acknowledged lock, so four voters must answer that they have none, or else every member that is not removed.
A tentative batch counts, and each member uses its own clock.

## What the simulation found

A new step stops up to half of the nodes, revokes a key, rolls back the controller and two recorders, and starts the other recorders last. It detects a return to 6 verifiers, and a margin of one disk.
It never found a lost revocation under the new rule. But 8 of 1,000 schedules broke the check that no registration takes a group's sixth vote.
That was the check's fault: it counted an old disk as a voter once it had registered on an equally old state, and so objected when the recovery noticed it.

## What an independent test found

A model that had not written the rule ran 71 random disasters on real processes. None lost a file, denied a name or accepted a revoked key.

| Finding | Cause | Fix |
|---|---|---|
| Unverified or empty controllers called a valid key "unknown or revoked" | The phase was checked only for callers that had authenticated | A key without any record is refused only by a verified state |
| A restore undid an acknowledged adoption | The members copied the name seconds later. If it was the contested name, they had nothing to copy | Seven members copy it first, with a list of all other claimants. The first fix had one link, so a restore reopened a contest among three. A list includes the earlier lists, which orders two adoptions without a clock |
| Of three images that were taken one after another, the last never served again | It had committed entries that its stored positions did not show yet. Raft keeps those, and the others had issued their indexes again | A controller that completes no read in 15 s under its first leader rejoins |

## Cost and limits

- With 4 of 10 nodes down, a change of a key and `repair pause` or `resume` take effect, but report an unknown outcome. Saves are refused then too.
- After a start of the controllers, no node registers until over half have called. If half are lost for good, their removal needs `--trusted-key`.
- The drain and the removal of a node need no recorders, because they are the way out of such an outage. A join needs only one node in common, so that replacements can join beside 4 lost nodes of 10.
- A recorder that is declared lost counts as one of the two. With three, no running process may have any evidence of the change.

## Four unreported nodes, not five

A state was complete with five unreported nodes, because five cannot serve a read. But five and two old disks are a write quorum, so a creation that only seven members had seen was "not found".
The simulation missed it, because it checked only the names of readable allocations. It now checks each acknowledged name that at most two holders have lost.

| Option | Verdict |
|---|---|
| Keep five, and require 6 heard members of each known group | Not built. If the group is new, its other recorders have only a position. They start a recovery, which ends without learning of the group |
| A creation needs 8 members | Not built. No allocation could be created with three members down |
| At most four unreported nodes (chosen) | The rule above, with the seven members as recorders. With five, 16 of 30 directed schedules deny the name. With four, none does, nor does any of 1,000 random ones |

By the rules, only an outage of exactly five nodes changes; the cost was not timed.
After a plain power cut, creations and listings now wait if all five share a group, which cannot serve then either, or if lost disks raise the count above 6 and a quarter. Known names resolve as before.
After a restore, they wait for one more node to return or be removed, and so do the groups with 6 or 7 heard members.
Four tests expected the wait to end with five unreported nodes. Each now requires it to last there, and to end with four.

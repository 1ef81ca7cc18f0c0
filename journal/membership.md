# Membership

Status: superseded in part by [handover.md](handover.md), for the end of a copy and the release of former members

## Problem

Slots must follow the nodes: to a new node, away from a draining one, and away from one that is lost. A move by choice must cost 1 byte for each byte and
must not lower redundancy while it lasts. A flap or a mass outage must move nothing.

## Copying before the epoch

| Option | Verdict |
|---|---|
| Raise the epoch, then copy from the former member | Also 1 byte for each byte, but the group has 9 complete members for the whole copy, which takes hours for a full disk. |
| A transfer protocol of its own, from the source's store | A second implementation of catch-up, verification, resumption and the throttle. |
| **An incoming node that repairs the slot without being a member** | Chosen. It refuses clients, and otherwise runs ordinary repair with the slot's member as its first source. |

The incoming node learns of new writes only by the periodic comparison, so its backlog reaches zero even in a busy group. What it lacks at the hand-over it
copies from the former member. `TestIncomingNodeCopiesEachFragmentOnceAndDoesNotVote` counts the fetches.

## Rules of the controller

Each step rests on a new survey (status.md) of the groups concerned, and is stored only if the group has not changed since.

- `Group.Joining` is stored, because a member that is down cannot say whether it had finished joining.
- "Never a fifth non-voting member" alone is too weak. With 5 members down it allows replacing 4, and if one of those returns while the fifth does not, the
  group has given up a vote that it needed. So a replacement needs 6 other members that vote now. All failed slots of a group are replaced in one step,
  because a recovery with 6 voters may need the other four to answer "joining".
- A hand-over by choice needs 8 other voters, so that one more failure leaves the group writable.
- A former member is never chosen for its own group, since a new slot would erase the fragments that it keeps. With no other spare, the group waits.
- The timers are the leader's soft state. A stored time would need clocks to agree; the cost is that a new leader starts them again.
- A node erases a group when it leaves its map. That would be fatal with controllers that had lost everything, so they refuse a disk of which they have no record.

## Rebalancing

The load of a node is its allocations divided by its capacity. Counting groups fails when a cluster doubles while allocations are being created: the new nodes fill
up with new, empty groups, and no data moves. Bytes would be better than allocations, but change without any change of the cluster.

A node takes slots while it is below 90% of the fair load. `go test -v ./internal/placement -run NewNodes` prints, for 133 allocations per node:

| Cluster | Added | Moves | Load of the nodes | Most peers |
|---|---|---|---|---|
| 10 nodes | 1 | 20 | 0.91-1.03 | 10 |
| 10 nodes | 10 | 113 | 0.91-1.09 | 19 |
| 60 nodes, 12 domains | 2 of twice the capacity | 84 | 0.90-1.07 | 55 |
| 600 nodes, 60 domains | 1 | 24 | 0.93-1.01 | 55 |
| 600 nodes, 60 domains | 10 | 236 | 0.90-1.02 | 57 |

Every move gives a new node a slot that it keeps. The first rule took slots only from nodes above the fair load. In the third row that left the new nodes at 0.73:
their domains were already in every group, so only their neighbours, which were at the fair load, could give. A source may now go down to 90%.

## Measured

Draining one of 30 nodes, with 26,667 allocations of one or a few 1 KiB files, took 3.8 s, including admission and the release of the former member. One run, on a
shared and overloaded 32-core VM. Large files and foreground latency during a drain were not measured.

## Limits

- A file that cannot be rebuilt keeps its group below 10 of 10, so former members stay and a drain does not end until the file is deleted.
- All groups that need a move start at once; only the nodes' repair queues limit the rate.
- The deterministic simulator does not run the controller's rules.

# Placement

Status: current

## Problem

Each allocation needs 10 nodes. The choice decides how many connections a node keeps, how many peers share its rebuild, and how
likely it is that 4 failures make some allocation unwritable. Nodes register one by one, and no process knows how many will come.

## Options

For 600 nodes, 80,000 allocations and 24 groups per node. The last column is the chance that 4 random nodes share a group: about
(distinct member sets) x C(10,4) / C(600,4). Only the last row was built; the others are calculated.

| Option | Member sets | Peers per node | 4 failures in one group |
|---|---|---|---|
| 10 random nodes for each allocation | 80,000 | 599 | 3.1e-3 |
| Independent random groups | 1,440 | about 180, and up to 216 in a larger cluster | 5.7e-5 |
| Fixed cells of 60 nodes, random groups inside | 1,440 | about 58 | 5.5e-5 |
| 60 disjoint groups | 60 | 9 | 2.4e-6 |
| **Peer budget: about 6 member sets per node, each used by about 4 groups** | 359 | 42 to 54 | 1.4e-5 |

Disjoint groups rebuild a node from only 9 peers, and cannot follow capacity. Cells must be drawn before the nodes are known, and
split when the cluster grows. The peer budget needs neither: a new group takes fresh peers while all its members have room for 9 more
(the limit is 54), and otherwise reuses an existing member set with another slot order. Reuse keeps groups small enough to be a unit
of movement, and spreads the data slots. When 4 failures do share a set, about 220 allocations are affected, against 55 with independent groups.

## Rules

- A group is formed only when an allocation is created, around the node with the fewest groups for its capacity. Groups made at
  registration would all be on the first ten nodes.
- Members are chosen greedily: least used failure domain, then up before down, then load. No group has a worse spread than the
  cluster allows, or more members down than the best existing group.
- Formation stops when the members' **mean** load reaches the target. Testing only the new node's load would give each late node 24
  groups, which adds 240 memberships for one node.
- Otherwise an allocation takes the least loaded of 4 random groups, among those with the fewest members down. Always taking the
  emptiest would send every new, and therefore busy, allocation to a new node and its 9 peers.
- The 6 data slots go to the members that have the smallest share of them.

## Measured

`go test -v ./internal/placement` prints these. Ranges are over nodes.

| Cluster | Groups | Member sets | Groups per node | Peers | Allocations per node | Data slots |
|---|---|---|---|---|---|---|
| 10 nodes | 24 | 1 | 24 | 9 | 1,330 | 58-62% |
| 30 nodes, one domain | 72 | 72 | 24 | 29 | 1,326-1,332 | 58-62% |
| 60 nodes, 5 domains | 147 | 55 | 23-26 | 39-50 | 1,317-1,340 | 58-62% |
| 600 nodes, 60 domains | 1,471 | 359 | 23-27 | 42-54 | 1,293-1,345 | 56-62% |
| 100 nodes, half with twice the capacity | 245 | 71 | 15-35 | 37-52 | 989-2,019 | 56-62% |
| 10 to 200 nodes, one at a time, in use throughout | 867 | 343 | 4-45 | 9-46 | 384-2,413 | 50-61% |
| The same, one domain of 10 nodes at a time | 645 | 230 | 4-59 | 9-69 | 356-3,246 | 50-66% |

## What failed, and what remains

- A node that joins a saturated cluster gets one group regardless of the limits. With a limit of 64 groups, growth by domains ended
  at 71 groups and 67 peers. Preferring members below the limit gave 67 and 72. Allowing the exception only for a node with no group gave
  66 and 68. The limit is now 56, which leaves room for the exception.
- The last row still exceeds 60 peers. While there are fewer than ten domains, an even spread puts nodes of the first domain into every
  group. Only moving slots can undo that, and the same holds for the uneven load of both growth rows: see membership.md.
- Forming a group scans all nodes, about 1 ms at 600. At 6,000 nodes it would need an index by load.

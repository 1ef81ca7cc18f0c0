# Placement by bytes

Status: current

## Problem

Placement counted allocations. With log-normal sizes (sigma 3), the fullest of 600 nodes had 2.7 times the mean, so saves failed while most space was free, and an allocation that filled its nodes blocked every other one on them.
A replacement ranked few new peers above load, and counted the failed nodes in the mean. So one survivor rebuilt up to 6.5 times its share of a lost rack.

## What is measured

| Option | Result |
|---|---|
| The disk use of each node | It includes garbage, and lags behind a move until the next compaction, so a node would keep giving up slots. It also says nothing about which slot to move. |
| Bytes for each group, counted by the store | Exact, but a joining member would report almost nothing, and the store knows no groups. |
| The history's stored bytes, divided by 6, plus 300 for each file | Chosen. Every member has the same figure in memory, and a heartbeat grows by about 40 bytes for each group. It omits staged uploads. |

The sizes are soft state of the leader. A new one has them after one heartbeat, and moves nothing for balance during its first 10 s.
A node's usable space is its used plus its free space, less the reserve, so another program's files count.

## Rules

Bytes alone would move slots for a few files in an empty cluster, and give all new allocations to the same groups. So each allocation also has a nominal size, and all of those make 2% of the capacity.

| Choice | Rule |
|---|---|
| New allocation | The best of 4 random groups: the least overloaded member, then the least load. A new group avoids overloaded nodes. |
| Replacement | Largest slots first, each to the node with the least to receive that keeps half of the mean free space. An empty spare gets no more than the others: it would need 24 times as long, and rebalancing fills it afterwards. |
| Drain | A node that stays within the tolerance, then the fewest new peers. |
| Rebalancing | A node that exceeds the mean fill by 8% of it, or by 10% of the mean free space, but at least by 1.5% of its own space, gives up the slot that best fits a deficit. |

The first version had only that rule for rebalancing. A node with two large slots then gave up its small ones, because those fit best, and later no node had room for a large one.
Large slots are now separated while there is room. `TestSkewedAllocationsFillTheNodesEvenly` has the planner's figures for the fullest node over the mean:

| Cluster | By count | Without separating large slots | With it | Moved bytes over the surplus |
|---|---|---|---|---|
| 600 nodes, 40% full | 2.73 | 1.096 | 1.079 | 0.93 |
| The same, grown to 4 PB, 85% full | | 1.096 | 1.017 | 0.84 |
| 150 further nodes | | | 1.046 | 1.07 |
| 40 nodes, and 10 further | | 1.135 | 1.043 | 1.06 |

On real processes, nodes of 96 MiB were filled with such allocations until the first refusal. These are single runs on a loaded machine, with 10 failure domains:

| Nodes | Duration of the fill | Mean use of the usable space at the first refusal | Note |
|---|---|---|---|
| 24 | 8 s | 71% | Plans were 10 s apart. Growth of a slot by 0.75% of a node now starts one. |
| 26 | 44 s | 81% | Each domain stores a tenth, so those with 2 nodes were full. |
| 30 | 13 s | 85% | Nodes take no slot in their first 10 s. After further growth to 92%, 2,000 of 2,000 small saves succeeded. |

Seven further nodes left the 30 between 31% and 97%. Three domains got no new node, and no move for balance worsens the spread; the disk use also includes garbage.

When 4 of 60 nodes, one of 15 failure domains, were killed, each survivor rebuilt 1 or 2 groups, at a mean of 1.8.

## Costs

Each move gives its target up to 9 new peers. With 600 nodes, the most peers of a node rise from 54 to 135. Charging a move 2%, 5% and 10% of its bytes for each peer above 54 gave 165, 141 and 135, at equal balance.
More peers mean more connections, and more sets of 5 nodes whose loss is fatal; they also shorten a rebuild.

The planner moves whole slots, so it cannot balance a group that is larger than the mean node's data. Its members then keep only that group.

## The total quota

It limits the stored bytes, in which shared content counts once. The sum of current and retained bytes was rejected: a rename would double it without taking space.
An allocation of an earlier format has no such count until about a minute after the upgrade, and the quota applies from then on.

## Full and unreachable members

A new allocation now gets at most 3 unusable members, at the cost of the spread over failure domains. Only one such group is formed, and rebalancing restores its spread.

A handover stops its member. Beside 3 full members, that left 6 for saves. Merely waiting would block the group's only move, so a drain now moves a full member's slot first. That takes one more spare node.

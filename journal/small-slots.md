# Small slots for a rack's rebuild

## Problem

A slot is indivisible: one node rebuilds it, and needs space for all of it. With 600 nodes of 13 TB in 15 racks, 85.5% full, the loss of a rack gave the busiest survivor 7.7 times the mean of 0.79 TB, and assigned 33 to 38 nodes more than they can hold.

The first guess was the planner of replacements. It is not at fault: it already takes the largest slots first, and the busiest target received exactly one slot, of 6.1 TB.
The second guess was that [spreading](data-allocations.md) would remove such slots. It moves them: an allocation kept its four data groups until a member was overloaded, and rebalancing relieved that member by taking its *other* slots away, so the data group kept growing.

## Change

The cost of a data group now includes the excess of its slot over 1/24 of a member's space, which is the mean slot of a full node. A group in use keeps its margin of 1.5%, so it is replaced at about 5.7%.
Slots below 32 GiB never count, because further data groups would gain only minutes.

`TestLostRackOfSpreadAllocationsIsRebuiltEvenly -rack-nodes 40` grows 80,000 allocations of log-normal sizes with `--placement auto` in 40 steps, rebalances after each, and then plans the loss of three racks in turn.

| 600 nodes | Busiest target over the mean | Fullest node | Data groups of a spread allocation |
|---|---|---|---|
| `single`, the default, with the sizes of `newSkewedCluster` | 7.7 | 126% | |
| `auto`, before | 8.5 to 8.7 | 130 to 133% | 6.6 |
| **`auto`, now** | **1.48 to 1.56** | **95%** | 18.7 |
| With 120 nodes, before; now | 5.0; 1.41 to 1.69 | 114%; 95% | 5.4; 9.2 |

Limits of 2%, 3% and 4% gave the same busiest target, 1.16 to 1.23 TB, with 20.1, 18.6 and 17.8 data groups.

## Costs

- A spread allocation depends on three times as many groups. Each of its files still depends on as few as before.
- One allocation that fills 100 nodes of 1 TiB without any move of a slot uses 137 data groups instead of 16, and the first node is full at a mean of 90% instead of 97%.

## What remains

- **This helps only allocations that spread,** which [large ones now do by default](relocation.md). A large slot of a data group stays so.
- The largest remaining slots are presumably those of groups with several allocations at the threshold of `auto`, which is 2% of a member. A lower threshold was not tried.
- A replacement that fits nowhere waits while its group has 9 complete members, because the node that it fills would refuse the saves of about 24 groups, and the slot would stay incomplete anyway. After a second failure it still overfills a node, since each rebuilt file then counts.

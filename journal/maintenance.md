# Maintenance, and the return of a slot

Status: current

## Problem

A rack that was stopped for 31 minutes began to move about 440 TB, even with repair paused, and did not get its slots back. Nothing told an admin whether a rack could be stopped.

## Options

These were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where a maintenance is stored | In the controllers' header | In the node's record, which every client's map has, and which a recovery would have to order. Losing a maintenance costs only a needless rebuild |
| When a group loses its protection | After it has had fewer than 8 complete members in each check for a minute | At the first such check. `Complete` never overstates, so with two members stopped, one late report of a third would have started the rebuild |
| How often those groups are checked | With each plan of the balance, every 10 s | In each step, every 2 s, for hours |
| How a returned node gets its slot | As the incoming node, by an ordinary handover | By swapping it back in. Its disk is then an old one, and the replacement may be the seventh holder of a write |
| Whether it stays a former member meanwhile | Yes. Readers ask former members, and no incoming node, so its fragments stay available while the replacement lacks them | Leaving the list, which also lets it erase its data if the copy is canceled |

The handover from a replacement that still lacks fragments needed one new rule. It may begin once the replacement votes, and the returned node lacks no fragment, as in a drain.

## Evidence

- `TestFormerMembersTakeTheirSlotsBack` begins the return during writes, and continues with the simulator's usual faults. In 400 schedules it found no violation; 146 ended with the former member in its slot. It has its own switch, so the other tests' seeds are unchanged.
- `TestMaintenanceKeepsSlotsAndAReplacedNodeGetsItsSlotBack` runs both features on real processes, and then reads every file with four other members down.

Neither counts the bytes that a returned node copies, and no rack was stopped at full size.

## What stands in the way

- The replacement keeps rebuilding until the handover, mostly by copies from the returned node.
- A group moves one slot at a time, so a second node of the rack gets its slot only if that is still incomplete after the first handover.
- A node that has lost its disk is recognized only if it registered after the group's last change. Otherwise it copies the whole slot, which is safe and useless.

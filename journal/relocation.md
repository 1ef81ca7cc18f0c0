# Relocation, and spreading by default

Status: current

## Problem

[Data allocations](data-allocations.md) took only new files above 256 KiB. An allocation that had filled its group stayed full, one of smaller files never left it, and nothing could return. So `auto` could not be the default.

## Where a blob's location is

| Option | Shared blobs | Cost |
|---|---|---|
| Rewrite the extents of each file | Needs a reverse index, or a scan of all files before any space is freed. Each rename shares a blob with an earlier version | No other code changes |
| **The blob's record names its copy** | One change serves all files, versions and snapshots | One lookup for each extent, only in an allocation with locations |

The first was not built. Further rules:

- **All 10 members of the target must have the copy.** "As many as the source" needs a second count, in which a silent member must count as a holder, so it is nearly always 10.
- **Only blobs of current files move.** The batch shows both IDs, and IDs alone protect earlier versions from a key without access to the history.
- **A tentative relocation delays no read of a file.** Otherwise one crashed relocation would make every read need 7 members. A reader that misses asks for the copy.
- **A record has its blob's size.** A writer could otherwise name a blob again with a smaller size, and a relocation would truncate it for a locked snapshot.

## Small files and load

A small save has no read before it, so each write's result says whether the group is short of room. The commit stages the payloads, which covers puts, batches, parts and mounts in one place. It does the same after a refusal for space.

A member cannot tell its own full link from a client's slow one, and one upload keeps a hard disk busy most of the time. So "busy" is a queue deeper than one upload's window, or a fixed rate. Reads are not measured.

## Defects found

| Defect | Found by | Fix |
|---|---|---|
| A full group's coordinator refused even saves whose content was elsewhere | Reading | Only local content counts |
| No abort freed a late fragment of a relocated blob | The simulator | An abort releases it again |
| A failed relocation left half a node of staged copies for an hour. So did a writer's fallback | 20 real nodes | Both abort their blobs |
| New data groups included full nodes | 20 real nodes | Groups are formed by fill. A filling node reports each 500 ms instead of each 3 s, and no plan precedes the first report |
| One allocation filled every node, and the others refused saves | An existing test, under the new default | A nearly full node refuses spread allocations first |
| A small spread save of over 100 ms panicked: it built a base tracker without a channel that was added meanwhile | A benchmark | |

## Checks

The model's relocation now also starts from a local blob, or from another relocation's copy. One has 347,156 states. Two had 10,224,121 and no violation, but took 19 s, so the test starts those from a stored file.
The simulator runs the production code under all faults, and then reads each blob by its earlier ID. It also checks again that a member keeps an extra fragment while it could commit that batch.

An allocation of 260 MB that 9d44eb3 had filled, on 20 nodes of 48 MiB, took files of 4 MB and 200 KB 1 s after the upgrade, and of 8 KB after 5 s. All 68 files were intact.

## Figures

[The manual](../docs/performance.md#space) has the present ones. In the planner, one allocation fills 100 nodes to 89% without a move if data groups are formed like other groups, and to 94% if they are formed by fill.

Bandwidth on 40 nodes was 2.3 times that of one group in two runs, against a target of 3. New groups avoided every node above the mean fill, and so the owner's 10. Eight groups on the other 30 put some nodes in three, which allows 2.7.
Ignoring an excess below 1.5% gave 4.0 times in one run, and lowered the planner's fill from 97% to 94%. The fills on real nodes were measured before that change.
The usage listing took 2.3 s against a target of 2 s, on a busy machine. It was not profiled.

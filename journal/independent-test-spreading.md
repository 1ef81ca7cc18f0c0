# Independent test of data allocations and relocation

A tester who did not write [the mechanism](data-allocations.md) spent about 25 minutes on it, on clusters of 20 to 30 real nodes. No read returned a wrong byte, and no acknowledged file was lost within the fault model.

## What was tried

| Scenario | Result |
|---|---|
| Nine writers with a model of their files: puts, S3 puts, copies, renames, range writes, appends, copied parts, snapshots and restores, beside renames of 900 files. The Go client's key had no admin rights, the retention was 3 s, and the placement changed every 9 to 17 s | Five complete runs, with over 8,000 steps. Each ended with a clean scrub, and with about 990 correct files while 4 members were killed |
| In four of those: killed and paused nodes, a killed gateway, 12 nodes paused or killed at once, and drains | Only operations on a cut-off group, a killed gateway or full nodes failed |
| In two of those: a mount with range writes, copies and open files that another client had deleted | Correct |
| The deletion of all files afterwards | One run reached 0 stored bytes in all groups within 8 s. Both runs with full nodes kept about 3.5 of 280 MB, which the owner counted too. The second showed 1.9 MB of incomplete uploads, whose copied parts keep whole blobs. Their expiry was not awaited |
| An allocation of 2 MiB beside the spread one | It stayed in one group |
| An allocation that release 9d44eb3 had filled, on 26 nodes of 64 MiB | After the upgrade, saves of 3 MiB and 100 KB succeeded within 0.4 s, and one of 1 KB after 4.5 s. All 191 files were correct, also after the loss of all controllers' disks |
| A file of 600 MiB moves back and out under a stalled S3 download and an open file, with controllers restored from before its data groups, and three wiped disks | Correct |
| Deletion with a locked snapshot; deletion while the data groups are down; a read after the removal of its grant | Refused; freed after their restart; refused |

Both quotas refused the expected save, although only 3 of 27 MiB were in data groups then. The total quota does not apply until an upgraded allocation is counted.

## Findings

| Finding | Cause | Change |
|---|---|---|
| Without controllers, a running client could not read 49 of 191 files | Its partial map had only the data groups that take new blobs | Answers list all locations, and the client loads each group |
| The first save of each Go client stayed in the allocation's own group: 8 of 8 | The read of the base version loaded no group | It does now |
| After the removal of 5 members of one data group, the status stayed `unavailable` until the whole allocation was deleted | An admin could name only an orphaned data allocation | The notice `lost_data_group` has the command that deletes that part alone |
| A client panicked in a small save of over 100 ms to a group that was short of room | A `BaseTracker` lacked a channel | Its author fixed it at the same time |
| `stat` showed 0 bytes in other groups after an upgrade | The summary dropped that count with the uncounted ones | It keeps it |
| Without controllers, a new key could not read 20 further files | The nodes of a data group look a key up at its first use | A known issue. A fix must give those nodes the owner's keys in advance |
| With `--upload-timeout 15s`, a quick S3 save failed | A process uses a range for 30 s | Documented |

A data group counts as lost only by its removed members. The map's joining members may have been admitted since, and the deletion would then commit in a group that works.

## Open

- The status does not name the files of a data group without a quorum, and counts each data group as an allocation.
- The owner keeps the location of a deleted data group, and its queued releases, for good.
- On 22 nearly full nodes of 32 MiB, one allocation gained 61 data groups in about a minute, and 46 in another run, against 9 with nodes of 64 MiB.

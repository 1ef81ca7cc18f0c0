# Independent test of the write path's later fixes

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

## Recorded check

13 runs of 100 to 120 s, with 10 to 14 nodes, at a load average of 120 to 600 on 32 cores. They had 257 faults and 753,769 record lines, of which 59,132 writes and 160,335 reads were checked.

| Commit | Runs | Faults |
|---|---|---|
| e2aa292f | 4 | Kills, pauses, cuts, old disks, four silent nodes, dead appenders, frozen disks, power cuts |
| 787cd0b2 | 5 | Drains, replacements, lost controllers, damage, leases, resets, packet loss, slow and cut links; one run had none |
| b3be89b8 | 4 | Wipes, killed mounts, power cuts on XFS, flapping gateways with delays, 3 or 5 frozen disks |

No safety rule was violated, and no process crashed. The `timing` rules flagged:

- Calls of 7 to 12 s, mostly successful appends. Load is not ruled out.
- With five frozen disks, refusals after 7.5 to 7.9 s, and creations of allocations with an unknown outcome after 10 s.
- Six S3 calls with 500 on every attempt. The three that were traced had "members no longer know which writes preceded this one". Five were within 2 minutes of a gateway's start, which docs/s3.md describes. One followed the throttling of a gateway.
- One edit with an unknown outcome at a retention of 0.

## Finds

| Name | Class | State |
|---|---|---|
| `mount_rebased_save_hides_colleagues_save` | Loss of an update; regression of bebc065f | Fixed by a9c5e839; the script passes on b3be89b8 |
| `mount_readers_lock_hides_colleagues_save` | The same, if another process's lock moves the edit | Shows on b3be89b8 |
| `mount_adjacent_locked_ranges_conflict` | Refusal at 1.5 MiB instead of 16 MiB | Shown on e2aa292f; the journal lists it as open |

## Other tests

- **Appends (20451427).** 360 to 800 appenders, with killed and paused processes: no lost, repeated or failed append. The two comparisons with a80a3508 showed no regression.
- **Locked ranges.** Five runs of 3 to 9 processes on three mounts, and 150 sequences of an open after a rebase: no wrong read or count.
- **Slow links (9b659079, 93d84ab7).** All runs at 8 and 10 Mbit/s with a quorum passed. At 4 Mbit/s with three paused nodes, `put -r` of 40 files of 100 kB failed 2 of 16 times, and 4 of 16 with 93d84ab7 reverted in the CLI.
- **Controllers.** The three commits were read. Deletions beside a paused node or controller worked. Lost groups, format 2 backups and conflicting groups were not run.

## Leads

- The known issue of slow links says "about 2 Mbit/s or less", but `put -r` also fails at 4 Mbit/s, once without any fault, beside a gateway that was the home.
- With four paused nodes, a 30 MB upload was refused 7 s after the pause at 8 Mbit/s, and 16 s after it at 4.
- 1,400 appenders, which exceeds the limit for one path, got 4.5 appends a second. 365 failed with "other changes preceded", although only appends competed.
- By reading, a gateway that is only marked down for a moment counts as lost, so repetitions can get 500 for 2 minutes.
- **A possible hang, on b3be89b8.** The `get -r` of both working copies stalled for 132 and 166 s, and then exited with 0. They began during a drain that followed a wipe and was then cancelled. No rule checks their duration. Seen once, and not diagnosed. Schedule: `--seed 115 --seconds 100 --injectors 1 --nodes 14 --faults kill:node:1:3,cut:node:4,wipe,drain/pause:gateway,kill:mount,partial:client:3`.
- A client of a80a3508 gets "malformed encoding" from the newest nodes, not `ErrIncompatible`. Both are unreleased builds.

# An independent test of the conflict rule and of format 3

Status: current

It covers [conflict-rule.md](../conflict-rule.md) and [format-3.md](../format-3.md), and took about 25 minutes on a busy machine.

## Found: an abandoned save replaced a later one

A Go client forwards a save to a gateway that is paused, and its context ends before it bypasses that home. Another save of the path is acknowledged 300 ms later.
When the gateway resumed, the first save replaced the second without a conflict, in 4 of 4 attempts. A killed origin leaves the same request behind.

A write's age stopped when it was sent. The simulator could not see this: its tolerance is twice the delay of the slowest request, which includes the pause.

| Option | Verdict |
|---|---|
| The kernel's arrival time, as for S3 requests | Not built. It costs a system call for each read, and misses a request that waits in a cut network |
| A fixed base version from the origin | Not built. It costs a round for each forwarded save |
| The origin cancels the write | Not built. A killed origin cannot |
| **Each reply of a home has its monotonic time. The origin adds its own time since that request, and sends the sum** | Chosen. It adds two integers to each message |

The sum is an upper bound, so it causes no false conflict. It is late by one travel time, and by a thousandth of the time since the last reply.
Two cases remain. An origin's first request to a run of a home has no bound. An origin whose two clocks both stood still can get false conflicts until the next reply.

## Found: an inexact promise

The guarantees said that a command's writes begin when it starts. A paused `put -r --force` of 3,000 files replaced a colleague's later save of a file whose turn had not come.
That is what the flag asks for, so the guarantees now say so. The command also completed across a restart of all members.

## What held

| Experiment | Result |
|---|---|
| `TestConflictsMatchOverlapsDuringFaults`: 8 Go clients save and delete 4 paths during 42 faults. These pause 3 or 4 members or a gateway, kill a gateway beside 4 paused members, or kill 3 or all members | 32,484 successes and 4,469 conflicts. Each conflict had an overlapping write. Two successes overlapped by at most 55 ms. After the fix: 19,810, 5,040 and 23 ms |
| A cluster of the previous release is killed under load, with 3 members far behind, a fourth paused, and prunes running. It restarts with format 3 | All 128 keys are right, also from 6 nodes that include those four. All members reach one hash |
| The same with full disks, and without the paused member | A deletion frees the space, and saves resume |
| Uploads that are open across the upgrade. Their paths were overwritten, deleted, or created and deleted, with retentions of 1 s and a day | The 8 that should conflict do, and the 2 others complete, in both runs |
| A snapshot of a version from before the upgrade | It is readable after the prune |

## Changed tests

The replacements for the tests of clocks, undone batches, interrupted recoveries, contention, equal MD5s and an origin without a read quorum are at least as strict as before.
The deleted test of a readmitted node's report needs no replacement: a report now comes only with a reply that counts for the read or the ballot.

`checkConflict` and `checkBaseVersion` allow a false conflict beside two undetected old disks. That is acceptable: such a conflict loses nothing, the guarantees name it, and the checks for lost updates have no such exception.

## Not tried

Handovers or cache eviction beside slow writes, overload, and the CPU cost of SHA-256.

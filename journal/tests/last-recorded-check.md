# Recorded check before the release (dae1d2ee)

A model that had written none of the code ran this, on a shared machine with a load average of 30 to 110. Timing results are only leads.

## What ran

14 recorded runs, with 888,349 operations and 477 faults, through S3, Go, CLI and mount clients: all eleven schedules, and three new ones.
Those stop up to all gateways at retentions of 0 and 2 s, run for 200 s, and fill four or six nodes. The earlier schedule for full disks caused no refusal; the new one caused 3,132.
The checker detected 50 of its 52 corruptions on one record, and the other two on two others. The first record had no operation for one, and the other hit a snapshot whose deletion had been refused, which the checker wrongly excuses.

## Finds

No run lost confirmed data. Both finds are wrong answers, are absent from the known issues, and show on 789ef861 but **not on ddfcc8e**.

1. `control_repeated_creation_undoes_deletion` (C41, C14). With four of 11 nodes down, a creation waits while its allocation is usable. If another client deletes that, the creation's internal repetition creates it again, empty. By the code, the request's ID is deleted with the name. 18 of 72 buckets; none without the fault.
2. `s3_abandoned_attempt_at_paused_gateway_is_a_false_conflict` (C18). A write reaches a paused gateway within about 10 ms after a save of its key, and its client times out. The repetition gets 409, because `combineAges` dates a closed connection's request too early. 5 of 5, and 3 of 3 with boto3; none after a gap of 30 ms.

## The checker's excuses

A stricter checker, with four excuses removed, read 13 records. It showed no further wrong answer.

- The excuse for a repetition's 500 covers the first 120 s, and so all of a standard run. It and that for nearby faults hid about 750 such failures among 21,000 repeated calls, most of whose first attempts the harness withholds or abandons. In the long run, none occurred after 120 s.
- Ten writes replaced a later save without a conflict. Each coincided with a cut of its client or gateway, which fits the fault model's delayed write.
- A snapshot counts as possibly deleted after a refused deletion. A read's failure is excused with four nodes down, although it needs only six. A mount's calls have no time limit. These three remain.

## What the record cannot show

- P2's "any 4" beyond one set for each run, who holds a stripe at its acknowledgement (C3), and C16 for overlaps below 0.5 s.
- F1's scale, F3 beyond 40 s, repair's order and throttling, and the scrub (C32 to C34). Wrong clocks (C20), read errors, torn sectors, packet loss.
- Freed space (C38 to C40), quotas, status reports, access control, upgrades, snapshot schedules and locks.
- `put -r` and merges of working copies, third-party S3 clients and proxies, and a mount's renames, mappings, attributes and concurrent processes on one file. Lost fragments beside renames, and filesystems that another program fills.
- Most known losses lie in these areas. Of the others, the record has the faults behind the gateways' lost attempts, but cannot tell a repetition that replaces a save from a late first attempt.

## Leads

1. Five writes of Go clients failed with "not ready" from all running members while the controllers recovered. The nodes seem to clear their key caches then. P6 names that wait only for gateways.
2. At a load average near 100, one read failed as "undecided" with one impaired node, one PUT got 500 as "held by another coordinator" with two, and 14 calls took over 7 s. One restore had the documented unknown outcome.

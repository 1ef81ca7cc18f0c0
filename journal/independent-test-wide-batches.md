# Independent test of wide batches, frames and gaps on real processes

Status: record

A model that wrote none of them tried to break the recovery of wide batches, frames in two rounds, accepts above a gap and the shared reader, at commit 859313e7.
It read their code, and ran the fault test with four [further episodes](../experiments/stale-members/episodes.patch), for about 15 minutes of faults in all.

| Episode | Faults |
|---|---|
| `hidden-old-disk`, `two-old-disks` | Disks are copied while no controller runs. Those nodes crash with all coordinators in mid-write, and return with the copies while up to 3 others are out |
| `gap` | Writes depend on 3 members that have missed 2 or 40 s, and that are killed or paused four more times |
| `gap-drain` | One of 3 such members is drained |

| Episodes | Seed | Minimum, s | Large puts | Operations | Faults | Violations |
|---|---|---|---|---|---|---|
| Eight existing ones, with empty and old disks | 3401 | 120 | 6% | 28842 | 94 | 0 |
| Old disks | 3402 | 150 | 2% | 41619 | 125 | 0 |
| Gaps | 3403 | 150 | 1% | 65897 | 76 | 0 |
| Old disks, `gap`, `wipe`, `partial-write` | 3404 | 120 | 20% | 14307 | 150 | 0 |
| Old disks and gaps | 3405 | 120 | 0.5% | 194954 | 68 | 0 |
| `two-old-disks`, `gap` | 3406 | 100 | 1% | 74647 | 77 | 0 |
| Gaps, instrumented | 3407 | 70 | 1% | 47779 | 50 | 0 |
| `two-old-disks`, instrumented | 3408 | 70 | 1% | 58282 | 63 | 0 |

The instrumented build counts rare branches, and forces a state transfer above a lag of 60 versions. Its first run had 30 attempts to open a gap, and 30 to finish a state transfer below one.
In its second, the controllers detected 0 of 16 old disks, and 13 verdicts kept a batch with fewer than 6 holders.
A first attempt at those two runs had servers of a later commit than its clients, which never started. An unreleased change of the wire format is the probable cause.

`two-old-disks` exceeds promise P2, so it could lose a file legitimately, and does not belong in the fault test.

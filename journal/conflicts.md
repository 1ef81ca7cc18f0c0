# Conflicts, times and reported versions

Status: superseded in part by [conflict-rule.md](conflict-rule.md)

Supersedes "One overlap stays undetectable" in [local-cluster.md](local-cluster.md).

## Overlapping small saves

Release 0.1.0 let 22 to 40% of overlapping saves both succeed. The rule that was required: a write conflicts with every write to its path that was not acknowledged when it
reached its coordinator, and never with one that was. An uncontended save may not get slower.

**A wrong guess:** that one cause explained the figure. `experiments/overlap` shows two. With one coordinator, the base version was exact already, and the share is the travel
time of the request and the reply, divided by the duration of a save. With two coordinators, nearly every overlap was missed, for three reasons:

1. A takeover counted every batch that a member held as acknowledged, also one whose sync had just begun.
2. A coordinator that had lost its ballot learned so from its `Accept`, and took the base version a round later, or after a backoff of up to 2 s.
3. A large put took its base version from a read, and a read waits for the undecided write and then includes it.

| Option | Verdict |
|---|---|
| Use the committed version as the base | Wrong. `Commit` follows the acknowledgement, so sequential writes would conflict |
| Acknowledge only after members have the `Commit` | Exact, but a further round for every save |
| A quorum read before each save | The same cost, and it has reason 3 |
| Members report the age of each reply, and the coordinator looks back to the write's arrival | Not built. It is the least code, and would also cover a hung home. But a member whose monotonic clock stops, as in a paused VM, makes an old write look new: a false conflict |
| **Members report which replies they have sent** | Chosen. It uses no clock, and adds three fields to replies that exist |

A decision needs ten acceptances or seven certificates. So the second-lowest accepted and the fifth-lowest certified version among K or more replies bound it, with slack for one old disk.
The bound holds for replies to any later request, so a coordinator keeps each member's lowest report, and passes the result to the next coordinator.

What each part gains, from the test that fails without it (each has a mutant):

| Part | Without it |
|---|---|
| Replies that wait for their sync do not count | The window includes the first write's sync |
| A fenced coordinator waits for the replies to its rejected `Accept` | It leaves after four rejections, without a bound. The first version waited for K replies only, and missed a batch that exactly those six held |
| No fast path beside a down or slow member | That member may have accepted, so the window includes the whole round of certificates |
| Probes of a stalled coordinator, and the notice that it abandons its ballot | With four members paused, the six others hold the first write exactly as if it were acknowledged. This is the case that local-cluster.md calls undetectable. It is, for the second writer alone; the first writer knows |

A stalled coordinator could simply take a new ballot, but overload must not move ballots. It gives up only once a probe shows a higher promise, and probes only members that owe it nothing.

In virtual time (100 µs each way, syncs of 300 µs), `TestOnlyTravelTimesHideAConflict` requires a conflict for every overlap above 200 µs between two coordinators, and above 0 at one,
with 0, 1 and 3 members down.

On real processes (`experiments/overlap`, 300 pairs, three alternating runs on one VM at a load average of 50 to 85, fsync and internal TLS on, plain HTTP):

| Writers | Both succeed, 0.1.0 | Now | Median overlap of those pairs, 0.1.0 | Now |
|---|---|---|---|---|
| One gateway | 22.5, 10.8, 23.5% | 19.3, 31.8, 11.3% | 0.64, 0.42, 0.44 ms | 0.70, 0.45, 0.70 ms |
| Two gateways | 24.3, 19.8, 22.4% | 21.7, 31.3, 14.8% | 0.47, 0.43, 0.37 ms | 0.49, 0.39, 0.73 ms |
| Go clients that forward | 11.4, 14.7, 12.8% | 9.7, 19.3, 11.5% | 0.18, 0.24, 0.27 ms | 0.27, 0.18, 0.40 ms |
| Go clients that coordinate | 99.2, 100, 98.9% | 32.2, 32.4, 36.1% | 2.25, 0.98, 2.03 ms | 0.67, 0.50, 0.89 ms |

The first three rows did not change beyond the noise: their window was travel time already, and the share follows the duration of a save, which varied from 1.3 to 3.7 ms with the load.
In the last row, the 90th percentile of the overlap fell from 2.4 to 12.9 ms to 2.4 to 3.3 ms. No run had a false conflict. The machine was too busy to compare the latency of a save;
`TestUncontendedWriteSendsNoProbe` shows that it sends no further message.

What remains:

- A write whose home hangs, declines, or refuses its known version gets its base version at the next attempt.
- A base version is a number. If it names a batch that nearly all replying members hold, and a third coordinator that hears from others rolls that batch back, that
  coordinator's write takes the number and is not a conflict. This needs a crashed writer and silent members. Long writes avoid it: their base version is also decided.
- A write that a recovery completed counts as acknowledged from that decision, although its own caller may learn so later.

## Inventory of writes

| Write | Fault in 0.1.0 | Rule now |
|---|---|---|
| Small put, delete, rename, prefix change | Reasons 1 and 2 | The lower of the term's version and the bound |
| The same from a Go client that was idle | Its read of the version came first | That read's bound is the base |
| Large or slow put, batch | Reason 3 | The lower of the read's bound and its version |
| Copy, restore | The base followed the lookups and the rebuilding of fragments | The bound of the first read |
| Copy between allocations; CopyObject with a checksum or a condition | The base followed the opening, or the whole reading, of the source | `BeginWrite` comes first |
| DeleteObjects | Each chunk of 250 keys had a later base | One base for the request |
| Multipart upload | It counted from its completion: 93% of overlaps both succeeded | The upload's record has the base version of its creation |
| Any write with a condition | One condition turned the check off for all paths: a rename with a condition on its source replaced a concurrent save of its target | A condition replaces the check only for its path |
| Parts of an upload | None | The completion lists their ETags |

A new change kind and a new condition kind carry the last two rules, so stored batches keep their results. An upload's record also says whether the path had a file,
because an upload may outlast the retention of a tombstone. A single put that outlasts the retention still misses a deletion; it replaces no content then.

## Reported versions

A listing waited only for tentative batches under its prefix, so `Page.Version` could lack a write elsewhere.

| Option | Verdict |
|---|---|
| Report the bound above, without waiting | Wrong. That version may be rolled back, and `AtVersion` would then show other files |
| Every listing waits for every tentative batch in its first K replies | Right, and cannot starve. But with 6 members, one undecided write would stop all listings |
| **Only a listing that reports its version waits** | Chosen. `List`, S3 and the file system report none |

| Other version | Why it is current |
|---|---|
| `GetSummary`, `Log`, `FindVersionAtTime` | Every tentative batch affects these queries |
| `FileInfo.Version` | It is the path's, and the read waits for batches that name the path |
| A page `AtVersion` | It is the requested one |
| `Inspect` | It is each member's own, and says so |
| The version of a single-path read | Internal. It is a base version only for that path, and a known version may be low |

## Times

`State.Time` was the maximum of the writers' clocks, unless one was over an hour behind. One writer 20 minutes ahead gave 20 minutes of writes one time.

| Option | Verdict |
|---|---|
| Members refuse a batch with a wrong time | No: a clock would decide availability |
| Add the median offset to the local wall clock | A step of that clock between two saves gives one wrong batch, and every save has the error of the estimate |
| **Keep the local time if it lies within the members' median interval, on the monotonic clock; else the lower bound** | Chosen. Right clocks give the same times as before, and a corrected time is never ahead |

The monotonic clock stops while a laptop sleeps, so a gain of the wall clock forces a new ballot, which samples again.

A time that 0.1.0 has moved ahead must come back, or `aws s3 sync` would skip changed files for up to an hour after the upgrade. A flag in the batch allows the step back, so stored
batches keep their results. A binary search by time fails across such a step, so one key lists the steps, and the search picks its segment first.
The simulator found a fault in that, once in 30,000 schedules: a step in a deleted allocation read the key, which some members had collected, and their digests diverged.
A cache that holds a future `Last-Modified` gets no 304 until that time. After it, a file that was overwritten in between can still get one; `If-None-Match` is exact.

The retention and the expiry of uploads count uptime, and were never affected. A ballot's counter starts from the local clock, which affects no result.

# Collection

Status: current

All figures are from a 32-core VM that other work shared (load average 60 to 150). Sizes are unaffected by that; times are upper bounds.
Options without a figure were rejected by reasoning.

## Problem

The history had operations to prune and abort, but nothing sent them, so disks only grew. The sender must not release data early,
must not disturb writers, and must cost nothing when there is nothing to do.

## Which clock says that a version has expired

| Option | Verdict |
|---|---|
| `Batch.Time` against the node's wall clock (the first plan) | One coordinator in the future stops pruning, and one in the past, or a node in the future, prunes at once. |
| The median wall clock of the members | Survives one wrong node, but not a wrong coordinator or a shared wrong time server. |
| **Chosen: the node's monotonic time since it committed the version** | Can only be late. Needs local state. |

The local state is a timeline of (version, uptime), thinned so that an age is underestimated by at most 1/8, which makes its length logarithmic.
A fixed spacing of a fraction of the retention would be simpler, but the retention can be lowered afterwards, by a user or by a full disk.
It is stored once a minute, and the uptime every 10 minutes while anything waits. Downtime does not count, so a cluster that runs for one hour a day keeps versions for 24 days.

A clock in the future also fixed the modification time of all later files. `State.Time` now follows a step back of more than one hour.

## Who prunes

One member for each group, without a substitute: a prune needs all ten anyway. One member for each *allocation* would spread the work better on a small cluster,
but at 600 nodes each node would contact all of its several hundred peers, mostly with a new TLS handshake. With one for each group it is the peers of a tenth of its groups.

The operation goes to the home gateway, and shares its ballot and batches. A node waits 3 s for a silent gateway, where a client waits 50 ms,
because 600 nodes that each misjudge a busy gateway would preempt it all the time. A Go client that coordinates for itself is preempted once in each round.

A round starts up to half a retention after the oldest version has expired, at most 10 minutes ([node-memtable.md](node-memtable.md) has the spread). Computed, not measured, for 6,250 overwrites a second over 80,000 allocations (Zipf 0.99):

| Delay | 7.5 s | 15 s | **30 s** (60 s retention) |
|---|---|---|---|
| Prune operations a second, whole cluster | 1,670 | 1,320 | **990** |

So collection adds 16% to the write operations there, without fragments, and up to 9 small requests to each. Most are for cold allocations, which need one prune for each overwrite at any delay.

| Work limit of one prune (`BenchmarkPrune`, memory store, 3 runs) | Versions | Time under the replica's lock |
|---|---|---|
| 1 MiB, the format's limit | 1,844 | 10.5 to 11.1 ms |
| **64 KiB** | 117 | 0.50 to 0.61 ms |

The limit is a field of the operation, so it can change without a new format. Lowering the format's constant was tried first, and broke the model test, whose prunes finish in one operation.

**Effect on p99.** Alternating runs with and without pruning were useless: p99 was 140 to 280 ms in both while the machine's load doubled. So two generators ran at the same time
on one cluster, each with the studio mix at 1,000 op/s through S3 on its own 20 allocations. This shows the cost of locks and ballots, but not of the CPU and disk that both share.

| p99 in ms, three runs of 30 s | Retention 24 h | Retention 5 s |
|---|---|---|
| get | 13.4, 27.7, 14.9 | 13.8, 25.2, 15.5 |
| put | 20.5, 39.9, 30.0 | 22.9, 37.1, 36.6 |

Any difference is within the noise. The run at 25,000 op/s on 80,000 allocations has not been made.

## "The current state is on all members"

| Option | Verdict |
|---|---|
| No member has any missing fragment | One lost file, or a steady trickle of late fragments, blocks the whole allocation. |
| No missing fragment recorded at or below some version | Wrong: after a snapshot, old blobs are recorded at a new version. |
| **Chosen: for each path that loses a version, no member lacks its current file** | Exact. Free when nothing is missing; otherwise up to 4,096 records are read from a snapshot. |

The horizon is one number, so a blocked path also holds back later versions of other paths. If five members lack the file, it cannot be rebuilt, and after 7 days the prune passes it.
Repair used to stop at low space. That would deadlock, since the missing fragment blocks the prune that frees the space, so repair now continues down to the reserve.

## Abandoned uploads

The first plan was to watch whether a blob gains stripes. A body that stalls, or a batch that stays open, looks abandoned by that rule.
The uploader now renews its blobs, and an abort needs seven members that saw no renewal. Asking only oneself would abort an upload that is cut off from that one member.
A member that learns of a renewal from a peer must not count it as one, or the members keep each other's entries alive forever.

Aborting an inline blob would delete a live file, and only convention prevented it. Scanning the allocation before each abort costs seconds; one bit in the ID costs nothing.

A multipart upload records the version of its last change. Each period aborts those unchanged since its start, with that version as a guard against a part that commits meanwhile.

## Full disks

Ten ext4 images of 64 MiB on loop devices, one for each node, with 6 MB files and default settings, one run each:

| Case | Writes | After SIGKILL of all nodes | Writes resumed |
|---|---|---|---|
| Filled by puts, to 90% | "no space left" | restart, read and 49 deletes worked | 32 s after the deletes |
| Filled by another program, to 97 KiB free | "no space left" | restart, read and 25 deletes worked | 33 s after the deletes |

In those runs the retention limit halved from 24 h every 2.5 s, and most steps freed nothing. It now starts at half the age of the oldest version. Repeating both runs gave 18 and 19 s:
the minimum retention of 10 s, the delay of a round, and the store's checkpoint.

## Disk bytes

200,000 files of 4 KiB through S3 in 100 allocations, `du` over all ten nodes. The target is 10,240, so no format was changed.

| Bytes for each file | Total | Segments | Index |
|---|---|---|---|
| At the end of the load | 10,965 | 10,111 | 748 |
| 35 s later | 8,575 | 7,425 | 1,043 |
| After the history is pruned | 8,115 | 7,402 | 607 |

**Wrong guess:** that 351 bytes of keys and values on each node would miss the target. The index stores them in 104; the generator's paths are regular, and random ones would take more.
Eight files of 64 MiB took 1.709 times their size, or 1.670 without the 2 MiB reserve file of each node.

## Continuous overwrites

10,000 paths in 100 allocations, retention 10 s, 900 puts and 600 gets a second through S3, in an open loop for 12 minutes. That is about 650,000 puts.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Disk, MiB on all nodes | 960 | 1,126 | 1,337 | 870 | 1,107 | 1,333 | 894 | 1,094 | 1,293 | 846 | 1,045 | 1,289 |
| Of that, the index | 29 | 30 | 31 | 31 | 32 | 31 | 33 | 32 | 34 | 31 | 34 | 32 |
| Anonymous memory, MiB for each node | 68 | 91 | 104 | 93 | 104 | 114 | 99 | 106 | 115 | 99 | 106 | 115 |

Both level off. The sawtooth is probably the checkpoint cycle, since a segment is removed only after a checkpoint.

## Allocations that are deleted without a quorum

With five members joining or removed, `allocation delete --force` removes only the catalog entry. The other five kept their fragments forever, and the joining ones retried their admission forever.

| Option | Verdict |
|---|---|
| Commit the final batch with the five voters and the joining members | A recovery needs six votes. That rule is model-checked, and stays. |
| A member erases a replica that the catalog lacks | A member would release data without a committed batch. One that merely missed an ordinary deletion would become an empty voter, and peers would copy the history back to each other. Preventing both needs a stored mark. |
| Give all members other slots of the same group | A new slot erases a replica, but a member would again copy it from one with an older map. |
| Only end the admission once the catalog lacks the allocation | Frees nothing. The group then looks usable and gets new allocations, which stay `degraded` because of fragments that nobody can rebuild. |
| Delete the group with its last allocation | The next group could get the same ID, because no counter is stored. A node that was down would keep its replicas. |
| **Chosen: also create a group with the same members and the next ID, in that transaction** | Nodes already erase a group that they have left, also at a start, and its tasks end. No node changes, and no record has a new encoding. |

It applies only to a group with five non-voting members, because elsewhere the members must go on answering "deleted".
`TestDeletionWithoutQuorumFreesTheSpace` runs it on real processes, with one holder down and a restart of the controller.

While such a group has other allocations, the retries continue. Each failed one used to set the group's recovery window to 1. A recovery now tells the case in which every reachable member has answered, and that is not congestion.
Virtual seconds to roll back 200 tails in that group at 100 ms of latency, three seeds:

| Lost allocations | 0 | 1 | 20 |
|---|---|---|---|
| Before | 5.0 | 10.2 to 11.4 | 13.3 to 14.3 |
| After | 5.0 | 4.9 to 5.0 | 5.0 |

What remains: joining members that restart after the deletion no longer list the lost allocation, and report that they vote. If the group still has an allocation then, it is never deleted.
The manual therefore deletes the lost allocations last.

## Known weaknesses

- While a member is down nothing is pruned in its groups, even on a full disk. The protocol requires that.
- A member that is down to its reserve cannot repair, and the paths that it lacks then block pruning until it gets space from other allocations or is drained.
- Each released staged blob keeps a 35-byte abort record, and each deleted allocation its header and 32 batch records.
- A busy store rewrites only segments that are at most 35% live, so it can use about three times its live data until space is low.
- A prune removes the tombstones below the horizon, so a write that outlasts the retention can miss a conflict with a delete.

# Repair: discovery, scheduling and rollback

Status: current

## Problem

A member misses batches when it is down, paused, or unreachable from one client, and a client may die in mid-write. No client and no
controller tracks this. The node must find the gaps itself: within seconds, among 80,000 allocations, at almost no cost when idle.

## Discovery

Each node keeps an inventory in memory: 48 bytes for each stored replica, built from the headers at start-up and updated at each commit.
A group's digest has 256 buckets, each the XOR of the fingerprints of its committed heads. `Compare` sends the buckets, and the reply lists
the versions in those that differ. Repair only pulls: a node never acts on a peer that is behind, except by a hint.

| Cause | Trigger | Delay |
|---|---|---|
| The node was down | Comparison at start-up, before it answers (at most 1 s) | none |
| A request shows that it is behind | Catch-up at the front of the queue, on the foreground connection | one round trip |
| A client cannot reach it | `Commit.Missed`: the next two members announce the version | 100 ms |
| Peers cannot reach it | The failed announcement is reduced to its groups and retried; the node then compares them | up to 8 s |
| It was paused | A 2 s timer fires more than 0.5 s late | none for a pause above 2.5 s |
| Every hint was lost | All groups shared with one random peer are compared | every 10 s on average |

Options that were considered and not built:

- **One digest for each group, then a descent.** It saves at most 2 KB and costs a round trip. A busy group always differs, so it would nearly always descend.
- **Comparing until the digests are equal.** In a busy group that never ends. A comparison runs once, and what it finds becomes catch-ups with a target version.
- **Hints that name only the group.** Under load, every hint would list a large part of the group. Hints name allocations, and fall back to the group after 4,096 or a failure.
- **Comparing with 4 peers at start-up.** Four intersect every write quorum, with one member of slack. This was written first, on the wrong guess that a node has
  some 300 peers. Placement limits it to about 54, so the node asks all of them, and four answers are only the condition for not retrying.

A requested version is never retried on trust, because a client can name one that no member has. If peers failed, a comparison derives the work again.

## Scheduling

[repair-throttle.md](repair-throttle.md) has the later changes to what follows: the throttle, priorities and batching.

One queue type serves all seven kinds of work: single flight for each key, bounded concurrency, backoff for each key, and no timer while empty.
Tasks start only from its timer, so the request path adds work with a replica locked. A stalled tail costs the request path one map lookup, not a timer.

- **Catch-up** asks peers in random order, healthy ones first, and moves on after 250 ms (foreground) or 1 s. A late reply is still copied. The first version
  dropped it, so a 16 MiB batch could never have crossed a slow link.
- **Rebuild** makes passes over an allocation's missing records, up to 256 stripes or 1 MiB of fragments in each step, within 48 MiB for all steps. A pass covers the
  versions that were committed 150 ms before it starts, which leaves time for the coordinator's own delivery. Backoff for lost blobs is one version number for each
  allocation, not a map of blobs: with four nodes down, an empty node would otherwise hold an entry for every file.
- **Rollback** starts 2 s after the last commit, plus 300 ms for each rank of the member. It first asks peers for the next committed version, which fences nobody. In virtual
  time, one recovery serves all ten members for each count of holders, within 6 s; with three members paused, within 10 s.
- **Admission** lists the group in the catalog, and runs catch-up and recovery for each allocation in random order, so that several joining members rarely compete.

## Measurements

One 32-core VM that other jobs kept at a load average of 45 to 75, so the times are upper bounds. 10 nodes with `GOMAXPROCS=3`, 80,000 allocations, the studio mix at
15,000 op/s through the Go client. One node is killed for 10 s, and the load ends when it returns: about 11,000 allocations and 30,000 fragments are behind.
The time is from the start of the process until `status` is healthy. The versions ran alternately.

| Version | Time, s | CPU of the node, s |
|---|---|---|
| First: nine peers list the backlog at once; waiting rebuilds poll; a step keeps its slot until the sync; 128 steps | 5.5, 5.9, 5.8 | 11.5, 10.1, 10.5 |
| Present: one peer lists first; rebuilds are throttled to 2 during a metadata backlog; only the budget waits for the sync; 256 steps | 5.1, 4.7, 4.2 | 9.3, 10.5, 9.6 |

These changes were not timed one by one. The profile attributes 6% to 10% of the first version's CPU to the repeated listings (31% on an empty node) and 5% to 7% to the polling.
After a 10 s pause instead of a kill, the time was 4.1 s. With the load continuing for 6 s more, the first version took 8.3 and 8.7 s.

**The target of 3 s is missed.** Metadata takes about 2 s and fragments about 2.5 s, and the node is CPU-bound in both, at about 2.3 cores. The profile is flat:

- Metadata: `CopyCommitted` is 30%, with one store write for each batch and cold index lookups.
- Fragments: 170 µs each. System calls are 24%, `Stage` 16%, garbage collection 14% and `erasure.Rebuild` 9%. An allocation has about 3 missing fragments and takes 6 requests.

Next to try: one request for many allocations, for history and for fragments; one write for each page and each step; rebuilding only the node's own slot.

An empty node with 80,000 allocations took 57 and 69 s with the first version, and 89 s with the present one at a load average of 108; these runs are not comparable.
Admission, which is two synced rounds on ten nodes for each allocation, ended last with the first version.

| Idle | CPU for each node | Sockets | PSS |
|---|---|---|---|
| 120 nodes, 16,000 allocations, the first 20 s after a restart of all | 3.4 ms/s | 100 | 19 MiB |
| The same, 35 to 55 s after it | 1.0 ms/s | 7 | 19 MiB |
| 10 nodes, 80,000 allocations, after load | 1.6 ms/s | 8 | 315 MiB, of which 73 to 89 MiB are live heap |

A node of the 120 has the peers and allocations of one in a cluster of 600 with 80,000, which would idle on about 0.6 cores.

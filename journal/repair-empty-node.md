# Repair: an empty node's speed, and a review of discarding state

Status: current

## Problem

An empty node missed both rebuild targets, and the shared machine got the blame. No run below had a quiet machine either: a simulation at low priority
used up to 25 of 32 cores, and 10 to 33% of the CPU was idle. The commands are those of [docs/performance.md](../docs/performance.md).

## Small fragments: admissions waited for themselves

**Wrong guess:** that CPU time was the limit. The profile was flat, and the time was 11.1 to 11.5 s whatever the CPU time. Sampling the node's metrics showed that all 202,000 fragments
were rebuilt after 6 s, and that the admissions then finished at 100 a second on an idle node. An admission yields for 10 ms when a catch-up is ready, and each admission
requests a catch-up. It now yields only if there are more catch-ups than admissions that wait for one. At the old rate, 80,000 allocations would have taken 13 minutes.

| Version | Load average | Time, s | CPU of the node, s |
|---|---|---|---|
| Before | 254, 82, 58 | 11.1, 11.4, 11.5 | 16.4, 17.3, 17.3 |
| With the two changes for large fragments | 209, 150, 70 | 11.3, 11.3, 11.5 | 15.2, 16.0, 16.0 |
| And no yielding to an admission's own catch-up | 89, 76, 62 | 6.4, 6.2, 6.5 | 13.7, 12.6, 13.4 |

## Large fragments: the node's own cost

For 1 GiB the node reads 6 GiB through TLS. That was 37% of its CPU, `RebuildFragment` 26%, and allocating and growing the reply buffers 7%.

- `RebuildFragment` hashes the shards where they are and codes only the needed parity. In one noisy microbenchmark of a full stripe: 589 to 394 µs for a parity slot,
  519 to 505 µs for a data slot, and no gain for small stripes.
- A reply on a repair connection starts with a buffer of up to 1 MiB instead of 288 KiB, which saves an allocation and a copy. Its gain alone is about 4%, within the noise.

| Version, alternating within each pair | Load average | Time, s | CPU of the node, s |
|---|---|---|---|
| Before | 435, 357, 314 | 5.7, 5.6, 4.5 | 9.9, 9.9, 10.3 |
| Both changes | 405, 338, 269 | 4.6, 4.0, 4.1 | 8.2, 8.7, 8.4 |
| Only the coding | 91, 83, 73 | 5.0, 5.1, 4.7 | 11.1, 11.1, 10.5 |
| Both changes | 95, 89, 81 | 4.8, 4.6, 4.9 | 10.5, 10.2, 10.8 |
| Both, with `GOMAXPROCS=8` instead of 3 | 65, 59, 57 | 4.3, 4.4, 4.1 | 11.8, 12.3, 12.4 |

The load averages of the first pair were the remains of an earlier burst. A seventh run of both changes, with the metrics sampled, took 4.5 s: 0.5 s to start, and then about 280 MiB/s on 2.2 cores.
Not tried: several steps of one allocation in flight (this workload has only 8 allocations), and recycling reply buffers, which needs an ownership rule in the transport.

## Large fragments: peers rebuild them

On a quiet machine the node still needed 7.4 to 9.5 s of CPU for each GiB, of which decryption was 25%, receiving 15% and copying 14%: three cores allow about 350 MiB/s, and a real link
would have to carry six times the rate. So an idle node now asks its peers to rebuild (`RebuildStripes`), and receives only the result. What a peer does not deliver, the node fetches itself,
which keeps the detection of lost files in one place. Small fragments are not delegated, because they would make each peer connect to five others for a few bytes.

| 512 MiB, from the page cache | Time, s | CPU of the node, s |
|---|---|---|
| The node rebuilds, steps of 512 KiB | 1.71, 1.74 | 4.3, 3.7 |
| Peers rebuild, steps of 2 MiB | 1.32, 1.30, 1.74 | 1.4, 1.4, 1.8 |

**Wrong guess:** that CPU was the only limit. The first rebuild after the upload took 3.0 s with both versions, because the sources read from the one disk, at 1.6 to 1.8 GB/s.
With 1 GiB that is 250 MiB/s cold and 420 to 470 warm. The peak of about 350 MiB is mostly the collector's headroom, and was left.

## Foreground p99 with 600 nodes

At load averages of 54, 63 and 90, a put's p99 rose 1.4, 3.5 and 1.7 times, and a get's 1.7, 3.5 and 1.8 times. The 5 s window also holds the start of six processes and the
reconnections to them, and no run separated that from repair. [repair-return.md](repair-return.md) continues this.

## Review of `Replica.DiscardState`

This is reasoning and tests, not model checking.

- **It cannot forget a vote and then vote.** The promise stays. One write drops the tail, marks the replica as installing, and records its head as the minimum version of a snapshot.
  Until then, also across restarts, it refuses `Prepare`, `Accept`, `Certify` and reads. Afterwards each version that it accepted or certified is committed, as after any snapshot.
- **Up to four members can discard at once, but no more.** The digest is a rolling hash, so the six that agree at the highest audited version agree at all lower ones, and never discard.
- **Bug:** a member that committed a later version during the audit had no tail, and discarded with only six peers. If they had not learned of that commit, they could not recover without it,
  and it refused their older snapshots: the allocation was unavailable until a seventh member returned, or for good if four had discarded. Any batch above the audited version now needs seven.
- **Bug:** joining members counted in the majority, so a discard could leave five voting members. They now refuse `FetchDigest`.
- **Bug:** any snapshot could come from a diverged member. Its copy would answer reads, and count toward a majority for the wrong state. The node now polls the peers' digests at the snapshot's
  version, and needs two that agree and fewer for any other. Requiring five was rejected, because only four members of a write quorum may have that version.

## End-to-end coverage

A test on real processes shows that a deleted allocation leaves the backlog during a pause, and that a partial rebuild survives a kill. A first version also pruned during the pause, and timed out
at that step in 3 of 5 runs, after 10 or 15 s. By the code, a prune waits for all members, which a pause can keep behind, and then retries with a backoff of up to 10 s, twice if it
must first reconnect. That is intended. The present test lets the straggler lack only the earlier version, and passes. The test of the order throttles the node to 4 files at a time.

Trying `nodes remove --force` on a fifth empty disk showed that the lost allocation could not be deleted, so the status stayed `unavailable` forever. `allocation delete --force` now removes
the catalog entry if five members are joining or removed. [collection.md](collection.md#allocations-that-are-deleted-without-a-quorum) has the collection of its replicas.

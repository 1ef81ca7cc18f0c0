# A node with two devices

Status: adopted

## Problem

A cold small open costs about 22 reads across its members, on disks that do 120 a second. The index and the small fragments fit on a little flash.

## Decisions

| Question | Adopted | Rejected |
|---|---|---|
| Where a large fragment is first written | The log on flash. Compaction moves it, so the commit path and its crash rules are unchanged. | A second log on the hard disk. It spares the flash, but a commit would wait for two devices. It was not built or measured. |
| When it moves | When its segment closes | When the flash is half full. Short-lived files would never reach the disk, but the flash would absorb only half the burst. |
| How a segment names its device | By the directory that has its file. An existing node gains flash by renaming its segments. | A bit of its ID, which would need a rewrite of every location. |
| An old device | A serial in a file name on each device, raised before and after the index refers to a new pack. | Only the check for missing packs: an old index would delete the newer packs as dead. One raise for each round misses the last pack, as the mutant `serial-omits-the-checkpoint` shows. A file with content needs a block on the full flash that the move is to free. |
| An absent device | The node exits, and an operator declares a loss with one `mkdir` or `mv`. | Starting empty. After a power cut, a whole rack with one wrong mount would begin to salvage and delete its other halves. |

## Tests

The store's tests cut the power at each write operation, and fail each one, on two devices, also while a store gains the second. Both are directories of one simulated filesystem.
`TestFragmentsAreSalvagedBesideAnOldOrLostDevice` leaves five fragments in intact stores, so it passes only through the salvage.

Ten nodes with a tmpfs of 32 MiB as flash took 1 GiB of files, while all were killed four times, and their flash was filled and they were restarted. Every acknowledged file was intact.
That run refused most saves for 5 s after each restart, because the compactor waited for its first timer. It now starts at once if space is low.

The test of a full flash found a stall that one device has too. After a failed compaction, Pebble skips those keys for 30 s, and picks a further one only after an ingestion.
The checkpointer waited for that compaction, and so blocked every write for good. It now waits only while one runs.
In one of six such runs, a node was down after its restart on the full flash. Its log was not kept; the next section has the probable cause.

## An independent test

**A restart on full flash.** A program wrote to a store on a tmpfs of 32 MiB while another filled that, was killed, and had 0.5 s to open the store and sync one write.
A rotation freed the log's headroom before it allocated the next segment's, and trusted a sample of the free space that was up to 100 ms old. The other program took the blocks, and the next start waited for space.
The log now allocates the headroom under a temporary name, and stays in its segment if that fails. A fresh sample alone would only narrow the race.

| Of 160 restarts, 120 with two devices | Before | After |
|---|---|---|
| Waited for space, with a last segment of no blocks | 9, all with two devices | 0 |
| Had headroom, but were not open after 0.5 s, at a load average above 200 | 2 | 1 |

**The fault test** ran with `--bulk-dirs --rate 200 --large-percent 20`, and the episodes `minority`, `lost-commit`, `wipe`, `old-disk`, `wipe-four`, `kill-all` and `drain`, through its final reads from 6 nodes.

| Seed | Capacity | Operations | Faults | In the bulk directories at the end | Violations |
|---|---|---|---|---|---|
| 901 | Default | 10,335 | 33 | 14 and 42 MB on two nodes, and nothing on eight | 0 |
| 902 | 1 GiB | 8,333 | 33 | 57 to 65 MB on each node | 0 |
| 903, after that fix | 1 GiB | 9,323 | 30 | 66 to 73 MB on each node | 0 |

The first run shows little: a fragment moves only after a checkpoint, which a large node reaches after 256 MiB of log or up to a minute.

**Changed tests.** `TestFullStoreReclaimsSparseDeletions` is weaker, as is the policy: full speed starts at 2.5 reserves instead of 4. It still fails if that is lowered to 2, where saves are refused.
`TestCapacityLevelsRecoverAfterDeletes` now names its three levels, and fails if one is skipped. It no longer covers their order while compaction runs.
On nodes of 64 MiB with 16 allocations, 43 further saves of 200 KiB succeeded after the first refusal, and then none. The deletion of one allocation freed 5.1% of the used bytes, and saves resumed after 7 s.

## Limits

- Nothing was timed on a real or emulated hard disk, so the limit of 17 KiB is an estimate.
- Reads of both devices share one queue, and one goroutine compacts both.
- The fault test never replaces only one of the two devices, and its short run has no such nodes.
- A rotation that the compactor requests proceeds even if the filesystem has filled since its check, so it can still lose the headroom.
- A node that refuses to start is only `node_down` in the status. Its log has the cause.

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

## A second review

| Finding | Change |
|---|---|
| A rotation that the compactor requested went ahead after the next segment's headroom was refused | The request is dropped. `TestLogKeepsItsSegmentUntilTheNextOneHasHeadroom` now makes one. |
| Before its first migration, a node took unmounted flash for new flash | The serial rises twice when the devices are paired, so a bulk serial of 2 proves that a main device has a marker. |
| A refused start was only `node_down` | The node sends the cause with its join token, because its certificate may be on the absent device. Waiting for the device instead of exiting would hide the failure from systemd. |
| Fetches from a hung hard disk could take all 64 workers from reads of the flash | Fetches have their own. This is by reading, and has no test. |
| `TestFullStoreReclaimsSparseDeletions` was weaker | It has its earlier limit again. Pauses end at 4 reserves, while dense victims are still chosen only from 2.5. |

Reading found no step at which a power cut loses a fragment. The fault test gained `one-device` and `full-domain`, with 4,916 and 6,089 operations and no violation in their first runs.
A second run of `full-domain` refused saves for 2 s. A migration's round was bounded only by the flash, while the bulk device is charged for both the log and its copy until the round ends. Both devices now bound it.

## Limits

- One goroutine compacts both devices.
- After the procedure that adds flash, the log stays on the hard disk until its segment closes.
- [hard-disks.md](hard-disks.md) has the timing.

## A hard disk that hangs

An independent reading found that each fetch by a peer's rebuild kept one of the 16 repair workers until the disk returned, and catch-ups and comparisons need the same workers.
The status named nothing before the probe's timeout of 30 s. **Wrong guess:** that opens of one stripe would block the workers of small files. A member already omits such a fragment from its reply.

Now no request waits for a hard disk that has completed nothing for 3 s. The refusal proves no damage. Compaction and the scrub still wait, because they hold no shared worker.
Foreground reads have their own measure of progress, so they continue beside a write that hangs. A timeout for each wait was rejected by reasoning: every request would still hold a worker for that long.
The test puts one node's bulk directory on a FUSE filesystem whose reads and writes block, and stops three other members. It also showed that the refusals left `reads_failing` for a minute, with advice about permissions.
A filesystem whose `statfs` hangs too, or that lacks `RWF_NOWAIT` and holds small fragments, was not tested.

A further run of `full-domain`, with two devices and before this change, had 6,611 operations and no violation.

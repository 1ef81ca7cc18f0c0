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
In one of six such runs, a node was down after its restart on the full flash. Its log was not kept, so the cause is unknown.

## Limits

- Nothing was timed on a real or emulated hard disk, so the limit of 17 KiB is an estimate.
- Reads of both devices share one queue, and one goroutine compacts both.
- The fault test has no such nodes. One trial with them was stopped before its final reads.
- A node that refuses to start is only `node_down` in the status. Its log has the cause.

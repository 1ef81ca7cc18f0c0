# Compaction on a nearly full node

Status: adopted

## Problem

Overwrites were refused at 75% live data. A node reported low space below two reserves, an eighth of its capacity, whatever compaction could free.
At 85% that left 2.5% for garbage. From four reserves it compacted without a pause, and so copied segments that were 90% live.

## Measurements

`go test ./internal/node/storage -run '^$' -bench Overwrites -benchtime 1x` overwrites fragments of 11 KiB in a store of 1 GiB, as fast as it admits them, with fsync on.
In the mixed load, 90% of the writes go to a tenth of the keys. Amplification is all written bytes, with those of the index, over the fragments' bytes.
Each figure is one run on a loaded machine, over one pass after a pass of warm-up.

| Variant | Live | Load | Amplification | Refusals |
|---|---|---|---|---|
| Before | 75% | Mixed | 5.3 | 114 |
| Before | 85% | Mixed | Stopped unfinished after 450 s | |
| The rules below, but the sparsest victim first, with packs by generation | 85% | Mixed | 4.7 | 0 |
| The rules below, with packs by generation | 75% | Mixed | 2.5 | 0 |
| | 85% | Mixed | 3.14 | 0 |
| | 85% | Uniform | 4.7 | 0 |
| Without packs by generation | 85% | Mixed | 3.17 | 0 |
| **Adopted:** the same, with victims of up to 95% live instead of 90% | 85% | Mixed | 3.23 | 0 |

A uniform load has no lifetimes to exploit. The usual estimate for it, 1/(2(1-u)) with u = 0.85/0.96, is 4.4.

On ten real nodes, `ostraka bench` overwrote files of 256 KiB, with Zipf 0.99 and a retention of 1 s. These runs preceded the last rule below.

| Nodes | Live | Saves | Errors | Amplification by file sizes | By the kernel's `write_bytes` |
|---|---|---|---|---|---|
| 1 GiB | 85% | 18,067, at 100 a second | 0 | Not measured | 9.2 |
| 256 MiB | 80% | 7,266, at 40 a second | 0 | 3.7: log 1.06, packs 2.36, index 0.28 | 12.9 |

The kernel's count is far higher. It may charge a whole large page for each small write of the log, but that was not verified, so the device's own figure is unknown.

## Rules

- The reserve is 1/64 of the capacity instead of 1/16. It is unchanged up to 128 MiB and from 128 GiB.
- A victim's priority is its dead bytes times its age, over its live bytes. This alone lowers the amplification from 4.7 to 3.1.
- Space is low only if compaction cannot free enough from segments that are at most 95% live. With 90%, a small store used up that garbage, and refused a write in one run of five. A late compaction thus neither refuses a save nor shortens a retention.
- Meanwhile each write waits up to 100 ms for compaction. Scanned bytes count at once, so the wait does not last for a whole round. Without it, `TestOverwritesAtHighFillAreDelayedAndNotRefused` has refusals.
- A large node keeps 1/32 of its capacity free, at half speed, because its reserves are only seconds of a burst. This rule was not measured.
- Without pauses, a pack is synced after 8 MiB instead of 1, and is closed at a whole segment instead of half. With 25 ms added to each sync outside the log, 300 uniform overwrites a second
  at 75% of 256 MiB had a median of 438 ms before, and 41 ms after. Before that rule, one of three such runs without the added time had 7,088 errors in 12,052 saves, on an overloaded machine.
  Its timeout was 2 s, and the kind of the errors was not recorded.

The smaller reserve was not measured by itself.

## Uploads that do not fit together

Five uploads of 70 MiB to nodes that hold three all failed. Each now reserves its declared size in the members' memory, beside its first stripe, and three succeeded in each of three runs.
A grant by any 7 members could admit four, since 28 grants fit in 30 places. So an upload releases and repeats its request while any member refuses it for another's sake.
A reservation for each blob alone was rejected: its 48 MiB on a member are negligible beside a large node's reserve.

## Rejected

Separate packs for the first, second and further relocations gained 1%, so they were removed. Packs already keep survivors apart from the log's new fragments, and a dense victim fills a pack by itself.

## Limits

The wait blocks the reader of its connection, as the log's backpressure does, and so delays the opens behind it.
With a hard disk, only writes that will reach it [wait for its compaction](disk-time.md#the-mix-on-an-aged-store).

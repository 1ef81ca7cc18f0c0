# The scrub scans segments

Status: adopted

## Problem

The scrub read one fragment at a time, in order of blob ID: 22 MB for each second of a hard disk's time. A pass over 11 TB took 5.9 days of disk time, or 42% of every disk at the default interval.
It also listed all blobs of an allocation in memory, 2.4 GB at 5 million files.

## Options

| Option | Verdict |
|---|---|
| Keep the order of blobs, and read runs | Sorted packs make a large file one run, but a fragment of 170 kB still costs a seek: 19 MB/s. |
| Sort the index's locations by address | With bounded memory, 660 million fragments need over a hundred scans of the index. |
| Scan the segments, and look up each record to see whether it is live | One random lookup for each record, and a damaged frame hides its keys, so it needs a second path through the index anyway. |
| **Scan the segments without the index, and remember only which are suspect** | Healthy data costs one sequential read. |

The scan verifies each frame's checksum and each fragment's own. A segment is *suspect* if one fails, a read fails, anything but zeros follows its seal, or the log still appends to it.
The pass over the references follows, as before. It has to look up each fragment anyway, to find one that is absent without a record, and now reads it only if its location is in a suspect segment.
So the code that confirms, records and counts damage is unchanged, and a store without segments, as in the simulator, reads every fragment.

The scan covers the segments that existed when it began, so writes cannot prolong it. A compaction that moves a fragment out of them verifies it, and marks its new pack if it is invalid.
The stored progress is an address, two segment IDs and the suspects.

References are listed in pages of 32,768, from a stored key. An allocation of one page behaves as before. After a restart, a full page begins again, because deletions may have shifted its end.

## Costs

- Damage is replaced only after the scan has ended, which adds up to one scan to the time that it stays: 15 hours on an idle disk of 11 TB. Reads still find and replace it at once.
- Dead bytes are read too.
- In an allocation of several pages, a file that is renamed to an earlier page, and whose old name is pruned, all while the pass is in that allocation, escapes the second part until the next pass.
- The check of a replica's completeness, at the start of each allocation, is still one unthrottled scan.

## Measurements

`TestSegmentScanReadsSequentiallyAndResumes` reads a pack of 67 MB with one seek, which is 195 MB for each second of disk time. If a client's read follows every run of 4 MiB, that falls to 145.

On ten emulated disks with 2.8 GB, release 0.2.0 scrubbed 28.5 MB for each second of disk time, with 8,507 seeks. The scan reached 184, with 128 seeks.

One member's store with 5 million files, in one process whose idle heap was 59 MiB. The peaks include garbage, for which a node allows its collector up to 256 MiB.

| Step | Peak heap | CPU for each file |
|---|---|---|
| The scan | 174 MiB | 0.3 µs |
| References in one list, as before | 1,924 MiB | 14 µs |
| References in pages | 240 MiB | 26 µs, beside a compaction of the index |
| The check of completeness, which is unchanged | 381 MiB | 2.5 µs |

Pages probably also cost some locality in the index, because each sorts only its own blobs. The two runs do not separate that from the compaction.

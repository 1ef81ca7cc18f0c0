# Stalled downloads held their read-ahead

Status: current

Found by an independent test of space and memory, by a model (`space_stalled_downloads_exhaust_memory`).

**Symptom.** A download whose receiver read nothing held 12 MiB, so the default limit on requests admitted 49 GiB.

**Cause.** A download requested 8 stripes at once, and kept them until its receiver took them.

**Fix.** The read-ahead starts at 2 stripes, and all downloads share 64 beyond their first. A timer drops it after 250 to 500 ms without progress. The download
then fetches two shards at a time until 6 MiB have passed without a stall.

**Alternatives.** With 128 shared stripes, 300 downloads that started in quick succession took the gateway to 596 MiB; with 64, to 479 MiB (one run each).

**Test.** `TestStalledDownloadDropsItsReadAheadAndKeepsItsBytes`.

**Cost.** Dropped stripes are fetched again.

**Follow-up.** On a loaded machine the script still failed at times, with 548 to 613 MiB against its bound of 556, and with 3 nodes down always, with 653 to 683 MiB.
A stalled download held a whole stripe if that had to be reconstructed. Such a stripe is now copied into buffers of one shard, which alone gave 472 to 564 and 532 to 569 MiB.
With 32 shared stripes in addition, the figures are 472 to 517 and 438 to 457 MiB (3 or 4 runs each). That costs a degraded read one more copy, and more than 4 concurrent
downloads some of their read-ahead; neither was timed.

**Open.** The script still fails at times (590 and 605 MiB), and with simultaneous starts it did in 3 of 3 runs (`space_burst_of_stalled_downloads_uses_memory`).
It measures the peak of the heap. In two traced runs, about 280 MB were live while downloads started, presumably as each holds a stripe until its timer runs, and the collector
let the heap double from there. Afterwards 128 and 140 MB were live, and within 20 s the resident size fell to 181 and 191 MiB.
So the stalled downloads hold what the manual says, and the burst does not. No fix was tried: a limit on first stripes, or more frequent collections, would slow other downloads.

[Admission](../admission.md) has since fixed the open case.

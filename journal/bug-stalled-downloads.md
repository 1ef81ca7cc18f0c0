# Stalled downloads held their read-ahead

Status: current

Found by an independent test of space and memory, by a model (`space_stalled_downloads_exhaust_memory`).

**Symptom.** A download whose receiver read nothing held 12 MiB, so the default limit on requests admitted 49 GiB.

**Cause.** A download requested 8 stripes at once, and kept them until its receiver took them.

**Fix.** The read-ahead starts at 2 stripes, and all downloads share 64 beyond their first. A timer drops it after 250 to 500 ms without progress. The download
then fetches two shards at a time until 6 MiB have passed without a stall.

**Alternatives.** With 128 shared stripes, 300 downloads that started in quick succession took the gateway to 596 MiB; with 64, to 479 MiB (one run each).

**Test.** `TestStalledDownloadDropsItsReadAheadAndKeepsItsBytes`.

**Cost.** Dropped stripes are fetched again. A stalled download still holds one stripe of 1.5 MiB if that had to be reconstructed.

# A mount's memory grew with its concurrent readers

Found by an independent test of the limits, by a model.

**How it showed.** 500 readers took 1.8 GiB.

**Cause.** Each reader fetched at least one stripe ahead. The cache evicted pending fetches, whose buffers remained.

**Fix.** Read-ahead ends once unread blocks fill three quarters of the cache, and the downloads from one allocation share 48 MiB. Each attempt waits for its own turn, so an unavailable file blocks no others for its timeout.

**Test.** `TestReadAheadEndsInAFullCache` and `TestDownloadsWaitForTheirTurn`. With `GOMEMLIMIT=512MiB`, 500 readers of 6 MiB peaked at 655 and 742 MiB before, and at 544 and 576 MiB after. The machine was overloaded, so the times (7 and 18 s, 5 and 26 s) say nothing.

**Cost.** Many readers on a distant link have at most 48 MiB in transit.

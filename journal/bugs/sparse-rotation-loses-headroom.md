# An early rotation of the log could lose its headroom

Found by a model that read the code. If another program had filled the filesystem since the last sample, the next start could have waited for space.

**Cause.** A rotation for size stays in its segment if the next one gets no headroom. One that compaction had requested went ahead.

**Fix.** That failure cancels the request too. **Test:** `TestSparseSegmentStaysActiveUntilTheNextOneHasHeadroom`.

# A save under a lock got a conflict after a loss of the quorum

Status: open, with an unknown cause and no test of its own. `TestMountsKeepSavesUnderFaults` reported it once, on 15d5827d.

Three mounts created one file and asked for its `fcntl` lock just as the quorum was lost. Two got `EIO`, with an unknown outcome. The third got the lock after the quorum returned, and wrote a record, but its close got `ESTALE`.
The record was in a conflict copy, and the file was empty, so nothing was lost.

**A wrong guess.** That the close of another mount's new, empty file replaces the locked one. Without a fault, that sequence passes, also with the format 3 release.

**Left to try.** The same with an unknown outcome of the other mounts' creations, or of the holder's own, and a comparison with a80a3508.

# Many writing processes stopped the release of spread content

Found by an independent test, by a model: `spread_many_writers_stop_release`.

- **Class:** other promise (space is not freed, without bound). **Promises:** expired versions are freed in time, also in data groups.
- **Trigger:** plain use. A spread allocation gets more than about 6 `ostraka put` commands a second. By the code, about 45 busy mounts or Go clients do the same.
- **Observed:** with a retention of 1 s and 8 files of 300 KiB, the data groups store 339 MiB after 90 s, while `stat` shows 9 MiB. The growth is linear, and neither `stat` nor the total quota counts it. 3 of 3 runs. The same writes through one gateway pass.
- **Cause:** each process seals its own range of IDs. `ListReleases` (internal/replication/history/spreading_owner.go) returns one range for each location, and lists queued blobs only if no range is queued. `observeSpreading` (internal/node/gc/data_allocations.go) waits `releaseDelay`, 1 s, before each step. So the queue of ranges grows, and no pruned blob is deleted until it is empty.

**Fix.** One step closes up to 64 ranges of a data group and deletes its queued blobs, in one operation, and the next step follows at once while entries remain. The order of the two queues never mattered for safety: a queued blob has no reference, and its deletion leaves an abort record.

**Test.** `TestReleasesKeepUpWithManyWriters`.

**Cost.** None. The release applies such an operation in the same way.

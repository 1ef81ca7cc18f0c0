# Watchers of one large version stalled the saves

Found by an independent test, by a model: `stress_watchers_stall_saves_after_large_version`.

- Class: other promise, with a hang of the watchers. Promises: P6, and a watch reports each change. Trigger: plain use: `watch` and `put -r --atomic`, as in docs/guide-rendering.md.
- Steps: 60 `ostraka watch renders/jobs/`; publish 30,000 files under `outputs/`; put small files.
- Got: for 4 to 9 s, puts exit with 4 ("needs 6 of 10 nodes and has 0"). The nodes use 90 s of CPU and up to 1.4 GiB each, and a watcher up to 170 MiB. In one run, 400 `Watch` calls on two Go clients never passed that version in 70 s, and their process reached 6.7 GiB.
- Repeated: 3 of 3. Control (they watch another allocation): no put above 0.1 s, 7 s of CPU.
- Cause: `QueryLog` has no prefix, so `listBatches` (internal/replication/history/answer.go) decodes and returns the whole batch for each watcher, under the replica's lock (`finishRead`, internal/node/node/read.go). The slow read is hedged to all members, and `waitForBatches` (client/watch.go) repeats it after each timeout.

**Fix.** A watch sends its prefix, and the member returns only the kinds and paths of the changes that concern it. The queries of one replica share the decoding of its last large batch, through a weak pointer. Both use fields that the release ignores, so no version is needed.

**Test.** `TestLogOfAPrefixHasOnlyItsPaths`, `TestWatchersShareTheDecodingOfALargeBatch`.

**Cost.** None.

Not chosen: answering on a worker without the lock. Each of the 10 members would still decode the batch once for each watcher, because a slow read is hedged. A watcher whose prefix has all of the files still gets every path in one answer.

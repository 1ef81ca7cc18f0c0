# Dozens of watchers read one version of many files: saves fail for seconds

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/stress_watchers_stall_saves_after_large_version.py`.

- Class: other promise, with a hang of the watchers. Promises: P6, W2. Trigger: plain use: `watch` and `put -r --atomic`, as in docs/guide-rendering.md.
- Steps: 60 `ostraka watch renders/jobs/`; publish 30,000 files under `outputs/`; put small files.
- Got: for 4 to 9 s, puts exit with 4 ("needs 6 of 10 nodes and has 0"). The nodes use 90 s of CPU and up to 1.4 GiB each, and a watcher up to 170 MiB. In one run, 400 `Watch` calls on two Go clients never passed that version in 70 s, and their process reached 6.7 GiB.
- Repeated: 3 of 3. Control (they watch another allocation): no put above 0.1 s, 7 s of CPU.
- Cause: `QueryLog` has no prefix, so `listBatches` (internal/replication/history/answer.go) decodes and returns the whole batch for each watcher, under the replica's lock (`finishRead`, internal/node/node/read.go). The slow read is hedged to all members, and `waitForBatches` (client/watch.go) repeats it after each timeout.
- Fix: filter by prefix on the member, page within a batch, and answer outside the lock.

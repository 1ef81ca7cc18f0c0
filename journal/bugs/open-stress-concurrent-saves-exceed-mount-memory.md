# Hundreds of files are closed at once on a mount: its memory exceeds its limits

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/stress_concurrent_saves_exceed_mount_memory.py`.

- Class: other promise (unbounded memory). Promise: MT14 (128 MiB of blocks and 256 MiB of unsaved content). Trigger: plain use with many writers, such as a Samba server.
- Got: 500 concurrent closes of 2 MiB take 1.2 to 2.0 GiB with `GOMEMLIMIT=512MiB`, and 3.0 GiB with the defaults. 64 writers of 16 MiB take 1.5 GiB. 500 concurrent readers take 1.8 GiB, and 64 take 0.9 GiB.
- Repeated: 2 of 2. Control (the same files, closed one after another): 397 MiB.
- Cause: `maxPendingUploads` (internal/engine/content/segment.go) applies to each draft. `Draft.startUpload` starts at once, and each upload takes its own stripe and fragment buffers (internal/engine/transfer/upload.go), outside `SpoolSpace`. For reads, `Cache.addRun` evicts pending runs, whose fetches continue.
- Fix: one semaphore in `content.Store` for the bytes of uploads, and one for those of fetches.

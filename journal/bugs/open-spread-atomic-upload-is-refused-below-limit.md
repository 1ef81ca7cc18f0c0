# `put -r --atomic` stores tens of thousands of files in a spread allocation: it is refused below the limit

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/spread_atomic_upload_is_refused_below_limit.py`.

- **Class:** other promise. **Promises:** docs/limits.md (100,000 files in a batch); SP1 and docs/spreading.md (small files stay in the own group).
- **Trigger:** plain use. `put -r --atomic`, or a Go batch, with more than 2 MiB of small files, to a spread allocation.
- **Observed:** 70,000 files of 1,000 bytes are uploaded, and then refused: "operation affects more than 100000 files or 512 MiB of metadata". 2 of 2 runs. With `--placement single` it passes. Of 66,000 files of 200 bytes, 55,515 were stored in data groups, so their reads depend on those groups too.
- **Cause:** `PrepareBody` (internal/engine/put.go) gives each staged body to the placer, also a complete one of at most `erasure.InlineLimit`. `isReserved` (internal/replication/history/spreading_owner.go) then charges two iterators, 8 KiB of work, for each remote blob, so about 60,000 reach `maxWork`.
- **Fix:** pass no locations for a body that is complete and small. Look up a range once for all of its blobs, so that large files reach the limit too.

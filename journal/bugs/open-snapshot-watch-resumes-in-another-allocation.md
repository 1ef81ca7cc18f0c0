# An allocation is deleted and created again: `watch --since` resumes in the new one, and skips changes

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/snapshot_watch_resumes_in_another_allocation.py`.

Class: wrong answer. Promises: W3 (`--since` resumes exactly, or exits with 6), W2. Trigger: plain use.

Steps: a consumer stores version 3, and stops. The allocation is deleted, created again, and gets 6 puts. The consumer runs `watch --since 3`.

Expected: an error, so that it lists the files again.

Got: only the last 3 puts, and no error. It never learns of the first 3, nor that the earlier files are gone. 2 of 2 runs. Control (no recreation): all 6.

Cause: the resume position is a bare version. A running `watcher` (client/watch.go) keeps the allocation's ID for this very reason, but `resolveAllocation` takes whichever allocation has the name now.

Fix: print the allocation's identity with each event, and accept it with `--since`. A bare number stays ambiguous unless a reused name continues above its predecessor's last version.

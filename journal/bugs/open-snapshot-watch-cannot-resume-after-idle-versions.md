# Only versions without a changed file are pruned: `watch --since` exits with 6

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/snapshot_watch_cannot_resume_after_idle_versions.py`.

Class: refusal. Promise: W3 (`--since` resumes exactly, or exits with 6 if a later *change* is pruned). Trigger: plain use.

Steps: after the last change of a file, over 32 versions that change no file pass the retention. A snapshot schedule, lock renewals and prunes make such versions. A watcher then restarts with the version of its last line, as docs/snapshots.md says.

Expected: it resumes, because no change is pruned.

Got: exit code 6, so the consumer must list all files again. A watcher cannot avoid that, because `watch` prints no later version to resume from. Control (no such versions): it resumes.

Cause: `waitForBatches` (client/watch.go) requires the record of every version after `--since`, and the state does not say whether the pruned ones changed a file.

Fix: keep the last pruned version that changed a file in the state, and skip the pruned records if `--since` is at least that.

# `put` of a large file is interrupted: its stripes stay for an hour, so a repetition can lack space

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/reports_interrupted_put_keeps_disks_full.py`.

- **Class:** refused request; operations.md documents the hour
- **Kind of fault:** a failed operation cleans up, but an interrupted one does not
- **Expected:** the repeated upload succeeds.
- **Got:** "no space left ... Delete files" in an allocation with 0 files and 0 bytes. SIGTERM and SIGHUP keep the stripes too.
- **Repeated:** 3 of 3 runs kept the stripes.
- **Cause** (at 9d44eb3; it still shows): cmd/ostraka/put.go makes signals fatal during the upload, so no abort-blob is sent.
- **Fix:** cancel the upload, and wait briefly for the abort.
- **Control:** passes; the script's docstring has it and the steps.

# `put` of standard input is interrupted: its stripes stay for an hour, so a repetition can lack space

Status: fixed for a regular file; open for standard input and pipes. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/reports_interrupted_put_keeps_disks_full.py`.

**How it showed.** After SIGINT, the repeated upload got "no space left" in an allocation without files.

**Cause.** A signal ended the process during the upload, so nothing aborted its staged stripes.

**Fix.** The upload of a regular file defers signals, as `put -r` does. It stops reading, aborts its stripes, and then ends by that signal. `TestCommandsKeepOtherChanges/interrupted` covers it.

**Open.** For a stream, the kernel must end the process, because a handler can run after the read of an EOF that the same signal has caused. That [stored truncated files](interrupted-pipeline.md).
Returning to the default action at EOF does not suffice, since a thread may have taken the signal and not yet run its handler. Space for an hour is the smaller harm.

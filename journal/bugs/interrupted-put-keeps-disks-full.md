# An interrupted `put` kept its stripes for an hour

Status: current

**Found by** an independent test, by a model: `reports_interrupted_put_keeps_disks_full`. After SIGINT, the repeated upload got "no space left" in an allocation without files.

**Cause.** A signal ended the process during the upload, so nothing aborted its staged stripes.

**Fix.** Each upload defers signals. It stops reading, aborts its stripes, and then ends by that signal.

A stream was left out at first, because a handler can run after the read of an EOF that the same signal has caused. That [stored truncated files](interrupted-pipeline.md).
Returning to the default action at EOF does not suffice, since a thread may have taken the signal and not yet run its handler.
But the kernel can show that state: with `SA_RESETHAND`, it resets the handler under the same lock under which a thread takes the signal.
So before its commit, `put` asks whether a signal is pending, and then whether a handler was reset. Each signal that was sent earlier shows in one of the two.

**Tests.** `TestCommandsKeepOtherChanges/interrupted`, `TestInterruptedPipelineStoresNothing`, `TestPutOfAStreamWaitsForALateSignalHandler`, and `TestSignalIsNoticedBeforeItsHandlerRuns`, which fails without either question.

**Cost.** A stream is read ahead through a buffer of 1 MiB, so that a signal can end a blocked read. That copies each byte once more, and was not timed.

**Limits.** SIGKILL, or the same signal again during the cleanup of a stream, ends the process at once. Its stripes then stay for the hour.
`timeout` sends its signal twice, and an independent test, by a model, saw that in about a third of its runs (`core_timeout_keeps_stripes_of_stream`). It stays open, as `TestKnownBugDuplicateSignalEndsThePutOfAStream`.
The duplicate can arrive before any code restores the handler. Blocking the signals instead would avoid the reset, but the Go runtime unblocks them in each of its threads. A second process could do the cleanup, and was not built.

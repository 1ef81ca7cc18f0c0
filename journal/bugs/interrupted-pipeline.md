# An interrupted pipeline stored a truncated file

Found by an independent test of the clients, by a model (`client_interrupted_pipeline_stores_truncated_file`). The [fix that lets a signal wait for the outcome](outdated-record.md) had caused it.

**Symptom.** Ctrl-C on `producer | ostraka put - film/archive` replaced the file by the partial input in 11 of 150 runs. The format 2 release did so in none of 200.

**Cause.** The signal ends the producer, so `put` reads EOF. The Go runtime's handler runs on another thread, and could run after `put` had begun to defer signals for its commit.

**Fix.** On Linux, the signals at first had their default action until the commit. That kept the stripes, so `put` now [asks the kernel whether one was sent](interrupted-put-keeps-disks-full.md).
The commit of a stream also begins 20 ms after EOF. That covers a supervisor which signals the processes one by one, and macOS.

Not chosen: the delay alone, because a loaded machine can delay the handler for longer.

**Test.** `TestInterruptedPipelineStoresNothing`. Without the fix, the race itself showed in 1 of 4 runs of up to 100 attempts, so `TestSignalIsNoticedBeforeItsHandlerRuns` tests the question to the kernel itself.

**Cost.** 20 ms for each `put` of standard input or a pipe.

**Limits.** A producer that fails by itself, or is ended alone, closes the pipe like a complete one. No reader can tell them apart.

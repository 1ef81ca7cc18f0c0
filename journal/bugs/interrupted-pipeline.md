# An interrupted pipeline stored a truncated file

Found by an independent test of the clients, by a model (`client_interrupted_pipeline_stores_truncated_file`). The [fix that lets a signal wait for the outcome](outdated-record.md) had caused it.

**Symptom.** Ctrl-C on `producer | ostraka put - film/archive` replaced the file by the partial input in 11 of 150 runs. The format 2 release did so in none of 200.

**Cause.** The signal ends the producer, so `put` reads EOF. The Go runtime's handler runs on another thread, and could run after `put` had begun to defer signals for its commit.

**Fix.** On Linux, the signals have their default action until the commit, so the kernel ends the process when it sends one. Package `signal` cannot do that, so `rt_sigaction` is called directly.
The commit of a stream also begins 20 ms after EOF. That covers a supervisor which signals the processes one by one, macOS, and a container's first process, for which the kernel discards unhandled signals.

Not chosen: the delay alone, because a loaded machine can delay the handler for longer.

**Test.** `TestInterruptedPipelineStoresNothing`. Without the fix, the race itself showed in 1 of 4 runs of up to 100 attempts, so the test also requires that the reading process has no handler.

**Cost.** 20 ms for each `put` of standard input or a pipe.

**Limits.** A producer that fails by itself, or is ended alone, closes the pipe like a complete one. No reader can tell them apart.

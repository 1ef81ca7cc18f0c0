# As PID 1, `put -` misses a signal that precedes its handlers

Status: open. A lead of [an independent test](../tests/checksums.md), by a model.

**How it shows.** A pipeline into `unshare -pf ostraka put -` gets SIGTERM just after its start. The producer ends, and `put` stores what it has read.
With signals after 2 to 40 ms on a loaded machine, 218 of 1,564 runs did that. A build from before the rewrite of its signal handling did so in 229 of 1,562, so it is no regression.

**Cause.** Linux discards a signal to the first process of a namespace if that has no handler. The Go runtime installs its handlers before any code of the product runs.
None of 200 runs stored a stream when the signal was sent as soon as `/proc` showed a handler.

**Why it is not fixed.** A discarded signal leaves no trace, so the process sees the same input as after a producer's normal end.
It could only refuse every stream as PID 1, which would break `producer | docker run -i ... put -`.

**Test.** `client_early_signal_misses_put_as_pid_1`, in `test/knownbugs/testdata`. It is a race, and can pass.

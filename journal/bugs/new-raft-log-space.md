# An empty controller filled its own filesystem

Found by an independent test of the libraries' behaviour, by a model: `library_new_raft_log_needs_128_mib`.

**Cause.** The check before a start counted one segment of 64 MB, and a new log of etcd has two. With 100 MiB free, the second preallocation failed and kept its partial file.

**Fix.** A start without a log, and a rejoin, wait for 160 MiB. Test: `TestEmptyControllerWaitsForTheSpaceOfTwoSegments`.

**Cost.** A controller with 128 to 160 MiB free waits, where it might have started.

# After a failed start of etcd, a controller could not stop

Found by an independent test of the controllers' fixes, by a model.

**How it showed.** `control_repeated_etcd_start_hangs_shutdown`: etcd failed to start for lack of inodes, and a later attempt succeeded. The controller then hung on SIGTERM.

**Cause.** The failed start kept the lock of its log's preallocated segment, for which the next one waited.

**Fix.** A process does not open a log again after a failed start. It rejoins, or exits after 10 s, as it does for a damaged directory.

**Test.** `TestDirectoryIsNotOpenedAgainAfterAFailedStart`.

**Cost.** A transient failure needs a new process, and so a supervisor.

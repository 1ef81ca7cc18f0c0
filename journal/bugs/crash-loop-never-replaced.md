# A node in a crash loop was never replaced

Found by a model that read the code, and confirmed in [a later test](leads-gateway.md). `operator_read_only_hard_disk_is_never_replaced` showed [one way into such a loop](read-only-hard-disk.md).

**Cause.** Each registration ended the node's downtime, however soon it exited again.

**Fix.** A run of less than 1/30 of `--replace-after`, which is a minute by default, counts as part of the downtime if the node exits again. **Test:** `TestOnlyAStableRunEndsTheDowntimeOfANode`.

**Cost.** A node that returns just before its replacement, and is restarted within that minute, loses its slots at once.

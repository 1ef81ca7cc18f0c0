# An old hard disk with a reused pack ID kept a node from starting

Found by an independent test, by a model: `operator_old_hard_disk_repeats_pack_id`. The node exited with "file exists".

**Cause.** A start continues the pack IDs from the highest file, and a removal did not raise the serial. So a hard disk from before a removal passed as current, with an ID that the flash had used since.

**Fix.** [Each start raises the serial](old-hard-disk-after-adding-flash.md), and only a start reuses an ID. **Test:** `TestBulkDeviceFromBeforeTheLastStartIsLostState`.

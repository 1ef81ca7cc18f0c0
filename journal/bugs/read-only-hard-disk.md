# A node with a read-only hard disk restarted forever, and was healthy in between

Found by an independent test, by a model: `operator_read_only_hard_disk_is_never_replaced`. Each start succeeded, a probe ended the node 5 to 15 s later, and each registration restarted the time until its replacement.

**Cause.** A start wrote nothing to the hard disk.

**Fix.** [Each start raises the serial](old-hard-disk-after-adding-flash.md) there, so it fails before the registration. **Test:** `TestStoreOpensOnAFullBulkDeviceButNotOnAReadOnlyOne`.

# Adding flash to a half-full node pruned earlier versions

Found by an independent test, by a model: `operator_adding_flash_prunes_earlier_versions`. In the first step of the procedure, a node with 45% of its disk free reported low space. With `--min-retention`, its peers pruned a version within its retention.

**Cause.** The bulk device subtracts the log from its free space, because the log will move there. In that step both directories are on one filesystem, whose free space lacks the log already.

**Fix.** On a shared filesystem, the log counts only against `--capacity`. **Test:** `TestLogOnTheFilesystemOfTheBulkDeviceIsCountedOnce`.

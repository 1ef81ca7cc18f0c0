# A node with an unmounted hard disk reported a capacity of 2 EiB

Found by an independent test, by a model: `operator_unmounted_hard_disk_has_unlimited_capacity`. The controllers stored that as the node's weight, and the sum of four such nodes overflowed.

**Cause.** A failed `statfs` counted as an unlimited filesystem.

**Fix.** The device keeps its last sample. Reporting no free space instead would have shortened the retention under `--min-retention`. **Test:** `TestUnmountedBulkDeviceKeepsItsFragmentsAndItsCapacity`.

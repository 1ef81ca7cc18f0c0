# Disks of release 0.1.0 were misjudged as witnesses

Found by an independent test of the recovery, by a model.

**How it showed.** `recovery_upgrade_on_old_controller_images_erases_files`: controllers from before a drain confirmed the old members at the upgrade, and the new ones erased their replicas.
`recovery_unknown_group_procedure_hangs_on_empty_allocation`: after a start of empty controllers, no member counted as heard on a group without data.

**Cause.** Such a disk has a serial, but no records. It counted as heard on every group, also when its serial proved that changes were lost. After its first map it counted as one that had forgotten them.

**Fix.** The witness keeps that serial. If the state includes it, the disk is heard on every group. Otherwise it is heard on no group of which it lacks a record.
No node has the later records, so waiting would never end. A force therefore accepts 6 members with data of the group, and makes the heard members without data joining.

**Test.** `TestDiskOfTheFirstReleaseIsHeardOnlyIfTheStateHasItsSerial`.

**Cost.** An upgrade on old controller disks waits for the current ones, or for the force. The witness has one more optional field.

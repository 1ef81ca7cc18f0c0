# An old hard disk went unnoticed after a node had gained flash

Found by an independent test, by a model: `operator_old_hard_disk_goes_unnoticed_after_adding_flash`. Five nodes gained flash, and their hard disks returned, one at a time, to images from that procedure.
Each node voted, the status was healthy in between, and 18 of 20 files were lost.

**Cause.** The procedure moves the last log segment to the hard disk, and the log continued there. Only packs raised the serial that compares the two devices.
An earlier state of a segment also ends with a seal, so replay went on to the next segment without an error.

**Fix.** The serial rises whenever the flash comes to depend on the state of the hard disk. Besides packs, that is at each start, and before the log continues after a segment on the hard disk.
The first commit leaves such a segment, and it holds the node's registration, which precedes any vote.
For an image that the previous release has left with equal serials, a log segment on the hard disk must be at least as long as its live bytes.

**Rejected.** A rotation in `Open` would raise the synced position of an old image before the controllers compare it. A copy of the segment to the flash needs up to 256 MiB there.

**Tests.** `TestOldBulkDeviceWithTheLastLogSegmentIsLostState`, `TestLogSegmentOnTheBulkDeviceMustHoldItsLiveBytes`, `TestPowerCutWhileTheLogLeavesTheBulkDeviceLosesNothing`, and the mutant `serial-omits-the-moved-log`.

**Cost.** A start creates and syncs one empty file on each device. A hard disk from before the last start causes a salvage even if it lacks nothing. On a full filesystem, a start may be unable to raise the serial, and then continues without that.

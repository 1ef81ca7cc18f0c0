# Empty disks and a pause of repair left a group with five voters

Found by independent tests of storage and membership, by a model. Scripts: `storage_failed_mounts_beside_lost_disk_lose_allocation`, `membership_replacement_while_paused_loses_allocation`.

**Symptom.** An allocation was lost with nine intact disks: after four failed mounts beside one lost disk, or after four replacements during `repair
pause` and a later lost disk.

**Cause.** The guard of a registration with lost state counted members that were down as voters. The pause stopped admissions, so a group kept exactly
six voters for as long as it lasted.

**Fix.** Lost state registers only while six other voting members answer a new request for a report. No pause stops an admission or its catch-up.

**Failed attempt.** The first fix counted heartbeats. An independent test (`membership_failed_mounts_after_power_loss`) lost the allocation again,
because a lease outlasts a power cut by up to 8 s. `TestPeerWithHeartbeatsAndAHungDiskDoesNotCountAsRunning` covers that.

**Other options.** Letting a previous disk resume a slot whose replacement "has not voted" is unsafe, because votes are per allocation and the
controllers learn of them late. Suspending only the automatic replacement during a pause would miss failed mounts. Neither was built.

**Test.** `TestEmptyDiskWaitsForSixRunningVoters`, `TestPauseDoesNotStopAnAdmission`. Five older tests registered empty disks without six voters, or
held an admission with the pause; their setup changed.

**Cost.** An empty disk waits while four other members of any of its groups are down. Accepting the loss of five disks needs `nodes remove --force`
for all five, not one. During a pause, the throttled queue of catch-ups runs while an admission waits in it. One of exactly six voters can still fail
during the admissions; requiring seven would prevent any recovery from four losses.

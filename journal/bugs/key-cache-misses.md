# A key that left the cache was denied or forgotten

Status: current

Found by an independent test of the guards and one of recovery, by a model (`guards_grant_change_denies_permitted_restore`,
`recovery_controller_restart_drops_known_keys`).

**Symptom.** While an admin changed a key's other grants, permitted restores got `ErrPermission`. After a restart of the controllers, a second outage refused
every key that was not used in between.

**Cause.** The check of a grant and the read of its limits were two reads of the cache, and a miss in the second meant no rights. A cleared key was loaded again
only by its next request.

**Fix.** The cache keeps each dropped key as an outdated value. That value authorizes nothing; it only supplies the limits of a grant that was just confirmed. A
background task looks each one up again, and deletes it if the key is revoked.

**Test.** `TestInvalidationKeepsTheRightsOfAnAuthorizedPeer`, `TestClearedKeysAreReloadedAfterAnOutage`.

**Cost.** After a restart or recovery of the controllers, each process sends up to 10 lookups a second until its keys are back. A gateway switches to a scan
after 16 lookups, plus one for each 256 keys. A key that is not reloaded before the next outage is still refused.

# A node whose disk was mounted late stayed down

Status: current

Found by reading, by a model.

**Symptom.** If the disk was missing at the unit's start, the node stayed down after the disk had appeared.

**Cause.** `Restart=` covers neither a failed `RequiresMountsFor=` nor a failed assertion.

**Fix.** The unit only wants its mount, and `ExecStartPre=` checks it. A failed check is repeated every 5 s, and so is the mount. `PartOf=` still stops the node with its mount.

**Failed attempt.** Making the mount want the node also started it in rescue mode, and during maintenance.

**Test.** `TestNodeUnitRepeatsItsStartUntilItsDiskIsMounted` checks only the unit's text. Both units also ran under a user instance of systemd 252, with a placeholder for the node and without
the filesystem sandbox, which failed there. Within 7 s of the disk's appearance the new one was active, and the old one was not. Stopping the mount stopped the new one, and mounting it again did not start it.

**Cost.** A missing disk logs a failure every 5 s. The mount unit of a disk with a hyphen in its name has another name, so its node neither mounts it nor stops with it; the check still applies.

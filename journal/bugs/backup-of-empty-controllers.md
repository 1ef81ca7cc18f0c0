# A backup of empty controllers admitted no node

Found by independent tests, by models: `operator_backup_of_empty_controllers_admits_no_node`.

**How it showed.** A daily backup ran while the controllers were empty. After its restore, each node was refused as part of "two clusters".

**Cause.** A restore makes the last group ID leap, and a state with such an ID counted as having groups of its own.

**Fix.** A state without any node takes the origin of the first one with data. Its keys are [provisional](image-kept-keys-of-revoked-key.md), like those of empty controllers.

**The same mistake** was found by reading, and reproduced: a node that had joined earlier empty controllers called first, and its recovery made the ID leap too. A state now refuses another origin only if it has, or has heard of, a group.

**Tests.** `TestBackupOfEmptyControllersRecoversFromTheNodes` and `TestNodeOfEarlierEmptyControllersStopsNoRecovery`.

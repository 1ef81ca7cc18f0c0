# A backup that was restored after a recovery stopped a node

Found by an independent test of the operator's tools, by a model.

**How it showed.** `recovery_later_backup_stops_rejoined_node`: a node got a new disk after a recovery without a backup. When the backup was restored later, the node exited with "another certificate".

**Cause.** The first recovery knew the name without a public key, so the join listed no certificate as replaced. The backup's earlier certificate then prevailed.

**Fix.** A node that shows a lost position, and has the latest disk of its ID, replaces the state's certificate.

**Test.** `TestLatestDiskKeepsItsNameAfterALaterRestore`.

**Cost.** None in formats or protocol.

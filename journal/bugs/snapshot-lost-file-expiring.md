# The loss of a snapshot's file left the status healthy

Found by an independent test, by a model: `snapshot_lost_file_is_reported_as_expiring`. The notice said that the content would expire, and advised a shorter retention.

**Cause.** The files that a snapshot keeps are stored as earlier versions, and each lost earlier version counted as expiring.

**Fix.** A lost earlier version that is visible in a snapshot counts as needed, has the kind `snapshot file`, and names that snapshot. One function decides this for local and for spread content.
**Test:** `TestLostEarlierVersionIsNeededWhileASnapshotKeepsIt`.

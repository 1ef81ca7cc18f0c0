# Restarts and missing files delayed the freeing of space

Found by independent tests of storage and of leads, by a model. None of the fixes has a cost in speed or format.

| Script | Symptom and cause | Fix | Test |
|---|---|---|---|
| `storage_restart_disables_upload_expiry` | A stored period without uploads got no task, so later uploads never expired | It always gets one | `TestUploadExpiresAfterRestartWithoutUploads` |
| `storage_restart_resets_retention_ages` | A task removed loaded ages before the scan had reached their replica | The tasks start after the scan | `TestAgesSurviveTimersThatRunDuringTheStart` |
| `leads_restart_aborts_upload_with_running_part` | A staged blob counted as begun at the restart, so its upload was aborted | It counts as begun at uptime 0 | `TestRunningPartKeepsItsUploadAcrossRestart` |
| `storage_missing_segment_stops_compaction` | The removal of an absent file failed each round | It counts as removed | `TestCompactionContinuesPastADeletedSegmentFile` |
| `leads_failed_pack_sync_does_not_stop_node` | A device error in a compaction was only logged | It stops the node, as for the log | `TestFailedSyncOfAPackStopsTheStore` |

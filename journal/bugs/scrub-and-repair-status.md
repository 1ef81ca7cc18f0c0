# The scrub and `repair status` reported too little

Found by independent tests of storage, of the core and of leads, by a model.

| Script | Symptom and cause | Fix | Test |
|---|---|---|---|
| `storage_scrub_succeeds_with_unreplaced_damage` | A stalled rebuild ended the pass, and the exit code was 0 | Nodes report unreplaced fragments, and the exit code is 1 | `TestBacklogCountsStalledFragmentsAndUnverifiedGroups` |
| `leads_repair_status_idle_before_rebuild` | A node that had not compared its groups had no backlog | Such groups count, and a node without a report makes the state unknown | The same |
| `storage_scrub_skips_upload_completed_during_pass` | A completion moved references behind the cursor | Parts come before current files | `TestScrubCoversUploadThatIsCompletedDuringThePass` |
| `storage_scrub_rereads_blob_for_each_copied_part` | Each extent read its whole blob | It reads only its stripes | `TestScrubReadsOnlyTheStripesOfACopiedRange` |
| `storage_restart_skips_first_scrub` | The first period was only in memory | It is stored at the first start | `TestNodeThatIsDownWhenItsFirstScrubIsDueScrubsAtItsStart` |
| `core_restart_ends_scrub_before_repair` | A restart forgot which repairs the pass awaited | They are derived from the missing fragments | `TestScrubAwaitsItsRepairsAfterARestart` |

**Cost.** Two optional JSON fields.

**Limit,** [fixed later](scrub-skips-renamed-file.md). A file that was renamed behind the cursor was skipped if its earlier name was pruned before the scan of that allocation ended.

# Three defects of the salvage

Found by independent tests of storage and of leads, by a model.

| Script | Symptom and cause | Fix | Test |
|---|---|---|---|
| `leads_salvage_discards_staged_fragments` | A running upload lost fragments, because only those of committed blobs counted as needed | They are stored as staged, and expire as such | `TestSalvagedFragmentOfRunningUploadIsStaged` |
| `storage_salvageable_file_is_named_as_lost` | An absence on a salvaging member counted as proof of a loss | It counts as unreadable until one pass after the catch-up | `TestNoFileIsNamedAsLostDuringSalvage` |
| `storage_set_aside_store_is_never_deleted` | A flipped bit in a key named a group that nobody could release | In a frame with a wrong checksum, other groups are ignored. The segment still stays until the node is rebuilt | `TestSetAsideStoreWithCorruptGroupIDIsDeleted` |

**Cost.** Abandoned uploads take space for one more staging timeout. Losses are named later during a salvage.

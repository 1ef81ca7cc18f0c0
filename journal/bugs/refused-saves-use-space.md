# Refused saves, relayed batches and foreign stores used a node's last space

Found by independent tests of storage and by a review, by a model.

| Case | Symptom and cause | Fix | Test |
|---|---|---|---|
| `storage_refused_saves_exhaust_log_headroom` | After 1,470 refused saves on full filesystems, deletions failed. Each save prepared a ballot, and each member stored that promise | A full member stores a promise one hour ahead, and writes nothing for lower ones | `TestRepeatedlyRefusedSaveStoresNothing` |
| Relayed batches | Only batches of the request's own ballot made a member check its budget | Decided batches that it lacks do too, as in a catch-up | `TestFullMemberRefusesRelayedBatchesThatDoNotFit` |
| `space_capacity_ignores_set_aside_store` | A store that nothing deletes did not count toward `--capacity` | It counts. Its salvage stays out of the reserve, and the reserve file goes when it no longer fits | `TestForeignStoreCountsTowardTheCapacityUntilItIsDeleted`, `TestReserveFileStaysWithinTheCapacity` |

A higher promise after a restart is safe, because any `Prepare` could have caused it. The simulator passed 2,000 schedules in a copy whose full disks reach that level of space.

**Failed attempt.** The coordinator first reused a ballot that had sent no batch. The script passed, but an idle coordinator is dropped after 1 s, so slower retries would still have stored a promise each.

**Cost.** If a full member loads the replica again, a new coordinator needs one more round for up to an hour. A rebuild beside a large foreign store waits until an operator deletes that store.

**Limits.** Each allocation with refused saves still stores one header an hour. A node's own earlier store does not count toward the capacity, because its salvage needs space before it frees any.

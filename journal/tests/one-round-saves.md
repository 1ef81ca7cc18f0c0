# An attempt to break saves in one round

A model ran this on separate processes for 25 minutes, at a load average of 250 to 700 on 32 cores. The runs used 3e3c9456 and 5ebfe650, except the last two rows.

**Find: [a stalled save of a paused writer is replaced without a conflict](../bugs/stalled-save-is-replaced.md).** Four members were paused, or three killed and one paused. The first writer was a Go client, and the second a Go client with a small or a staged file, the CLI or S3.

| The first writer | Both succeed at cluster version 4 | At version 5 |
|---|---|---|
| Runs | 0 of 16 | 0 of 16 |
| Is paused after 300 ms | 0 of 8 | 0 of 8 |
| Is paused after 100 ms, before it finds the members silent | 0 of 8 | **5 of 8** |

**A smaller one.** After `cluster upgrade --force`, a running Go client of 0.2.0 is not refused as the manual says. Of 170 puts, 64 succeeded, probably through a gateway, and 106 failed. The three errors that were printed said "permission denied" instead of naming the version.
Each acknowledged file was intact, and each refused one absent. Homes did not check the version of a request; now they do.

## What held

| Run | Faults | Result |
|---|---|---|
| The fault test, with 40% of the puts within a byte of 24, 32, 64, 100, 128 or 256 KiB | 48: kills, pauses, partitions, a wipe, an old disk and a drain | 11,745 operations, no violation |
| A rolling upgrade from 0.2.0 under saves of 25 sizes from 0 to 256 KiB + 1, by S3 and by both releases' CLI | `cluster upgrade` with 3 nodes out; then four times a kill of all nodes, 3 of them earlier | 3,896 files read with 4 nodes down, and 213 refused ones absent. A second run stayed at version 4, with 3,176 files |
| Saves of 12 sizes on exactly 7 members, without a `Commit` | 3 holders are down, and of the others none is lost, two are old, or one is old and one empty | Each file up to 128 KiB is read, in the last two cases from 2 holders. Larger ones are unavailable, as P2 allows, and never absent or old |
| The fault test with idle ballots and stable homes, before their merge | 71 | 9,198 operations, no violation |
| The same build: four Go clients, S3 and the CLI save two paths in sequence, with idle times | 37 | 344 saves without a conflict, 178 right reads, and 7 refusals without a quorum that were never applied |

## The changes of existing tests

The change loosened no limit, workload or seed. These checks differ:

- **The simulator's check of lost updates is weaker** for each allocation that has had a batch of width 3. `isProvenUnacknowledged` then takes a member that holds any batch, also a narrower one, for one with its certificate. The added count of witnesses restates the product's rule. So it cannot find the bug above.
- `test/model/conflicts` likewise requires the conflict only where four witnesses report a tentative batch.
- `TestKeptBatchDoesNotInheritTheRepliesToAnUndoneOne` has other receivers, so that it still needs the hashes.
- The tests of slow rounds and of released tails save larger files, to keep their certificates. None of the latter covers a small save that 7 to 9 members hold without a certificate.
- The model's check of liveness counts only votes without damage, which only the new variants have.
- The mutant `fast-path-beside-down-member` has a second edit and another test. It was caught by `TestOnlyTravelTimesHideAConflict`, and now concerns only a recovery's verdict.
- `TestAcknowledgedWriteSurvivesExchangeOfThreeNodes` is stricter: it has a third case, and requires the small file to be readable.

**Not tested.** Damaged fragments on real processes, power cuts, full disks, mounts, busy allocations at scale, the mutants, and -race. No run of 0.2.0 itself had the overlapping saves: the control is this code at cluster version 4.

# Leads on nodes, storage, repair and pruning

Status: current

A model checked each suspicion from earlier reviews. "Ran" names a test or a script; "read" means the code only.

## Truncated and differing replicas

| Case | State | Evidence |
|---|---|---|
| Truncated copies confirm each other, or several handovers leave too few fragments | Fixed earlier: [truncated scans](truncated-scans.md) | Ran `TestConfirmedSnapshotWithoutAllFilesIsRefused`, with 7 truncated sources |
| Other scans end early too | Fixed earlier, in the iterator that all of them use | Ran `TestSnapshotScanContinuesAfterMissOfValueBlock`; read |
| An absent reference count lets a prune release a shared blob | Fixed now for a replica that awaits its check: [absent keys](absent-and-different-keys.md) | Ran its tests |
| A prune panics on a truncated replica | Reproduced, and fixed there | Ran |
| A member whose content differs is never repaired | Reproduced, and fixed there | Ran |
| A snapshot drops the records of damage | Fixed earlier | Ran `TestSnapshotKeepsTheRecordsOfDamagedFragments` |

## Damage and old disks

| Case | State | Evidence |
|---|---|---|
| A damaged, unread fragment is one of 7 holders at a commit | [Fixed](damaged-holder.md) for uploads, and for copies and restores of up to 6 MiB. Open for the rest: an attempt to read more starved other saves | Ran `TestKnownBugBulkConfirmationCountsUnreadDamage` |
| A prefix restore does not confirm a file that is overwritten meanwhile | Fixed earlier: it confirms its targets after the commit | Ran the simulator, which checks it |
| The scrub reads through the page cache | [Fixed now](scrub-reads-page-cache.md) | Ran |
| A restart ends a scrub before its repairs | Fixed earlier | Ran `TestScrubAwaitsItsRepairsAfterARestart` |
| The scrub skips a file that is renamed behind its cursor, if the earlier name is pruned during the scan | [Fixed](scrub-skips-renamed-file.md) | Ran its test |
| A scrub does not end while renames outpace it | [Open](scrub-skips-renamed-file.md); no fix tried | Ran `TestKnownBugScrubDoesNotEndWhileRenamesOutpaceIt` |
| Two undetected old or copied disks roll back a write | [No complete fix is possible](two-old-disks.md) | Ran `TestKnownBugTwoOldDisksRollBackAcknowledgedWrite` |
| The status is healthy beside unread damage | No fix: only a read finds it | Read |
| A node exits after its index is unreadable for 10 s, and its next start waits up to 5 minutes | By design: it would otherwise deny files, or give up a store that becomes readable | Ran `TestStoreOpensWholeAfterLongReadErrorOfTheIndex` and `TestStartWaitsForAnUnreadableStore` |
| With `SetPanicOnFault`, a memory fault in Pebble's parsing of a block's header counts as corruption | Not reproduced, and not tried. The node exits in either case, and verifies its index at the next start. [No other flag exists](../disk-waits.md) | Read |
| Two members have the same wrong metadata | [Fixed](absent-and-different-keys.md) | Ran its test |
| A left node erases a version that outdated members have written past and pruned | Open. No fix is possible in this format: a member keeps no hash of a pruned version, and keeping every such replica would never free a drained node that was down | Ran `TestKnownBugMembersWithAnotherPrunedHistoryReleaseAReplica` |

## Space

| Case | State | Evidence |
|---|---|---|
| Refused saves use the log's headroom; relayed batches bypass the budget; the capacity ignores a foreign store | Reproduced, and [fixed now](refused-saves-use-space.md) | Ran |
| A snapshot's size is underestimated | [Fixed now](deletion-exceeds-full-member.md) | Ran a package test. The earlier script no longer reached it |
| A filesystem that reports size 0 is refused | Fixed earlier: it counts as unlimited | Read |
| A full filesystem shows as a down node | [Fixed earlier](exhausted-resources.md) | Ran the script of the refused saves, which gets 507. A frozen one was not tried |
| A readable file is logged as lost, and stops pruning | [Fixed earlier](lost-file-timeout.md) | Ran its test |
| A lost earlier version keeps the status degraded | [Fixed earlier](status-of-space-and-losses.md), below 100 of them | Ran its test |
| A departed node's undecided batch blocks its erasure | Not reproduced: the successor's admission decides that version, and a handover copies the batch | Ran `TestAdmissionOfTheSuccessorDecidesTheTailOfALeftNode`; read the handover |
| A member that is down, or cannot fit a current file, stops pruning | Open. [Passing it lost data](prune-past-full-members.md), and [a floor on its reserve](deletion-exceeds-full-member.md) did not help | `space_down_member_stops_pruning`, `space_file_larger_than_full_member_blocks_pruning` |
| Three members without space for their missing history, and one down, stop deletions | Open: [copying it regardless](full-members-block-deletions.md) hung the nodes | Ran `TestKnownBugDeletionNeedsMembersWithSpaceForTheirHistory` |
| Four members lack the space for a deletion's records | Open: [a write needs 7 members that store it](recovery-forced-refused-deletion.md#why-a-large-deletion-can-still-be-refused) | `TestKnownBugFullMembersRefuseALargeDeletion` |
| A full member stays behind after a large deletion | Open. [A fix was written](bulk-deletion-fills-filesystem.md), but not shown to be safe | `TestKnownBugPassedMemberKeepsPrunedFragments`, `node_snapshot_deletions_fill_filesystem` |
| Deleted files keep their space for the retention, also on a full cluster | No fix is possible: the retention is a promise | Ran `TestKnownBugDeletedFileKeepsItsSpaceOnFullMembers` |
| Overwrites are refused with 75% live data | Open: [earlier compaction](full-nodes.md) did not suffice. On an overloaded disk, a round of compaction took 1.5 to 2.3 s for 9 MiB of segments that were mostly live, against 3 MiB/s of new fragments. Pruning kept up. Delaying the saves would only make them time out | Ran `space_overwrites_refused_at_75_percent` twice, once with timings |
| A copied range keeps its whole source | [Open](open-node-waits-and-leaks.md). References are counted for each blob, so freeing stripes changes the format. Streaming partial ranges would stream nearly every multipart copy of a large file | `storage_range_copy_keeps_whole_source`; read, no fix tried |
| A deleted allocation keeps 32 batches | [Fixed](deleted-allocation-kept-batches.md) | Ran `core_deleted_allocation_keeps_last_batches`, which had lacked its Go program |
| A new pruning member restarts the ages of versions | A documented limit. It only delays a prune | Ran `TestKnownBugNewPruningMemberRestartsVersionAges`. No fix tried |

## Load and hostile keys

| Case | State | Evidence |
|---|---|---|
| The log shows two rollbacks of one batch | Reproduced, and fixed now: a recovery repeated the record of an interrupted one, whose batch it kept | Ran `TestRecoveryDoesNotRepeatAKeptRollbackRecord` |
| Prefix conditions cost quadratic time | Reproduced (over 40 s for 100,000), and fixed now by a binary search. Only a modified client sends several | Ran `TestLookupOfGuardedPrefixesIsNotQuadratic` |
| A listing of an earlier version holds the lock | [Fixed earlier](long-work-under-the-lock.md). It can still time out | Ran its test |
| A write key replaces stored fragments | [Fixed earlier](replaced-fragments.md). Clients coordinate, so a modified one can still supply a missing fragment or forge the author | Ran its test |
| A write key sees an undecided batch from before its grant | Open, with a modified client: [an attempt failed](tail-before-grant.md) | Ran `TestKnownBugWriterSeesUndecidedBatchFromBeforeItsGrant` |
| A read key fetches an earlier blob whose ID it knows or guesses | [Fixed for guessable IDs](guessable-blob-from-before-grant.md). Open for a random one that a modified client has learned | Ran `TestKnownBugReaderFetchesKnownBlobFromBeforeItsGrant` |
| A write key commits a huge blob that does not exist | Open, with a modified client: an attempt failed. Members refused a batch whose first stripe they lacked. That stopped the test's write, but also a valid commit with 9 members up, after one of its 7 holders had died. A recovery must be exempt, and any writer can claim to run one | Ran `TestKnownBugWriterCommitsAbsentBlob` with and without the attempt |
| A write key queues `NameAllocation` outside the budget of deferred requests | [Fixed](naming-outside-budget.md) | Ran its test |
| One key occupies the disk workers | Open; no fix tried. Nodes limit connections, not allocations | Ran `TestKnownBugOneKeyOccupiesAllForegroundDiskWorkers` |
| A slow disk stalls a connection's reader; urgent catch-ups are not throttled; writes fail under saturation | Open, and documented; no fix tried. They cost time, not answers | Ran `TestKnownBugUrgentCatchUpIsNotThrottled` and `TestKnownBugBackpressureOfTheLogStallsAConnectionReader`; read the [other waits](../disk-waits.md) |

## Handovers and reports

Only those with a test were run. Each is a documented wait or a late report, and destroys nothing.

| Case | State |
|---|---|
| A member that is stopped for a handover needs the controllers to resume | No fix: only they know whether the successor has the slot (`TestKnownBugStoppedMemberNeedsTheControllersToResume`) |
| The final pass of a handover exceeds its timeout with terabytes of staged fragments | [Open](open-node-waits-and-leaks.md#the-final-pass-lists-every-staged-fragment) |
| A damaged fragment of an undecided write costs a handover one timeout | [Fixed](damaged-tail-stalled-handover.md) |
| During the salvage of a replaced node, a file can be named as lost until the next pass | Open; read, and no fix tried. The file is unreadable during that time ([limits](replaced-node-salvage.md)) |
| A deleted allocation with fewer than 6 voters keeps an undecided batch | [Open](open-node-waits-and-leaks.md), because a fix needs a purge (`TestKnownBugDeletedAllocationWithFiveVotersKeepsUndecidedBatch`) |
| An upload's stripe that lacks holders is unreported for 1.5 s | The commit confirms it again |
| A node that was replaced before its salvage does not serve from its earlier store | [Fixed](replaced-node-salvage.md) |

## Regression tests

Each regression test under `internal/node` from the format 2 release up to this entry was run with its fix removed through `go test -overlay`.
All failed but one half of `TestUncheckedReplicaAnswersNoReadAndPermitsNoPrune`, whose node was not ready yet. It was rewritten, and now fails too.

The mutant `miss-keeps-partial-changes` is now detected by a unit test, which is narrower than the simulator. It made one schedule repeat a rebuild without end, so the simulator never reported a result.
A limit of 2,000,000 timers at one virtual instant did not end that run within 2 minutes, and was not kept.

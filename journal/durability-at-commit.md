# Durability at the commit

Status: current

[staging.md](staging.md) moves the confirmation into state machines, and corrects it for a repeated copy or completion.

## The problem

Release 0.1.0 acknowledged writes whose content had fewer than 7 holders. Four scripts showed it on real processes:

- Three nodes missed an upload's first stripe and returned. Two others died, the status said `healthy`, and `nodes remove` accepted both.
  The upload then succeeded with 5 fragments, through the CLI and through S3. `Staging.IsDurable` counted receipts of any age, and a death without a replacement raises no epoch.
- CopyObject and CompleteMultipartUpload returned 200 for content with 6 or 5 fragments. They checked nothing, and the copy replaced a healthy file.
- Draining five members failed a running upload with every node up. Nothing but the uploader knew its stripes, and it looked at them only at the end.

The kind: evidence from the past was taken for the present, and staged stripes were outside repair, status and removal.

## Every acknowledgement

| Acknowledgement | Content | What makes it safe |
|---|---|---|
| Inline put, inline part, inline files of a batch (Go, CLI, S3) | In the batch | W members stored the fragments in the deciding ballot, or in a ballot of the same call, which ends within 5 s without progress. No round is added. |
| Staged put (Go, CLI, PutObject), staged part | Staged | `ConfirmDurability` before each attempt. |
| Put that its origin stages for a congested home | Staged | The same path. |
| Batch with large files, or with small ones beyond 2 MiB (`put -r --atomic`) | Staged | All of its blobs are confirmed at `Commit`, not at each `Put`. |
| Copy between allocations or from an earlier version, streamed part copy | Inline or staged | It is a put. |
| Copy, CopyObject, a copy in a batch | Shared | Confirmed. A source is followed back through the batch's renames. |
| CopyPart, UploadPartCopy | Shared | Confirmed, for the range only. |
| Completion | Shared | Confirmed, for the listed parts. A part that is replaced meanwhile was confirmed by its own write. |
| Restore of a file or a prefix | Shared | Confirmed, for the files that change. One that is overwritten meanwhile is a conflict. |
| Forwarded write, substitute, local takeover | Any | The origin confirms before each attempt, and the submission carries the epoch. |
| Resubmission after a preemption or an epoch change | Any | The coordinator returns `ErrUnconfirmed` instead of sending it again. If the first copy was applied, the recorded result is returned only after the new confirmation. |
| Repeated S3 completion of an upload that is gone | None | It reports an earlier commit, as a read would, and makes nothing current. It confirms nothing. |
| Rename, delete, settings, prune, creation and abort of an upload, empty file | None | W members have the batch. |
| `Stage` reply, `Batch.Put` | Staged | Flow control only. No user is told that anything is stored. |
| Recovery keeps a batch of a crashed client | Any | Nobody is acknowledged. Its client had confirmed it. |
| `healthy`, `nodes remove`, release of a former member | Staged | They count the uploaders' `ReportStaging`. |
| End of a drain | Staged | The successor copies staged fragments. |

## The design

`stripeCheck` is one state machine on `protocol.Environment`. It asks all members for one page of stripes, and rebuilds those with too few holders.
`ConfirmDurability` runs it with the goal of W holders, and `Replenisher` with the goal of every member that answers. Restore's survey and its rebuild of every stripe are gone.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Evidence | The members' indexes, after the content is complete | Receipts with an age limit: safety would rest on a clock. A liveness probe plus receipts: misses a damaged fragment, and shared content has no receipts. |
| Where | In the origin, before each attempt | In the replies to `Accept`, which would cost no round: the batch is then on the members, and a recovery keeps it, so the write could not fail without a change. |
| What the coordinator checks | Equality of one epoch | Sets of slots, as before: more state, and they save only one round after a rare event. |
| After a rebuild | Check every page again | Counting the `Stage` replies: a rebuild can take hours, which makes the first pages old receipts again. |
| Shared content | First ask who has everything up to a version; else look up extents | Always looking them up: 100,000 reads for a large restore in a healthy cluster. |
| Who repairs staged stripes | The uploader, on a timer | The members: they would need each blob's length and owner, and a second kind of missing record. The uploader must be alive anyway. |
| How the status learns | Every member is told who lacks stripes, for 2 s | Telling only the member that lacks them: one that has just returned has not been told, which is the reproduced case. |

The reports do not lower `further losses`, which describes acknowledged writes. One client with a bad network would otherwise make the cluster look close to data loss.

## What failed

The first version made a copy conditional on the version of the source that it had confirmed. I guessed that a few repetitions would do.
With one writer overwriting the source in a loop and five incomplete members, 8 of 8 copies failed after 64 attempts, in 0.8 to 1.5 s.
Only a rename can put unconfirmed content at a path, so `ConditionNotRenamedOnto` looks at the batch that last wrote the source. The same 8 copies then succeeded in 9 to 20 ms.

The upload collected its stripes only when its window was full, so a stalled input would have hidden up to 8 of them from the replenisher. Each stripe's goroutine now reports the staged prefix.

A member usually has the latest batch but not yet its `Commit`, and would fail the question about all content. The request therefore carries the decided head, as a `Read` does.

## Cost

Go client, ten nodes on one 32-core VM that other work kept at a load average of 35 to 42. The commit before and the commit of the confirmation alternated three times.
Each figure is one run's median in ms, of 9 large puts, 15 completions of two 8 MiB parts, and 60 of each other operation.

| Operation | Before | After | Added rounds |
|---|---|---|---|
| Put of 64 MiB | 120, 155, 140 | 115, 168, 177 | 1 |
| Put of 300 KiB | 7.5, 8.5, 8.9 | 6.3, 7.6, 12.3 | 1 |
| Put of 4 KiB | 3.6, 5.0, 5.2 | 2.2, 3.3, 5.9 | 0 |
| Copy of 64 MiB | 2.6, 3.1, 4.4 | 4.1, 5.7, 8.6 | 2 |
| Completion | 2.8, 3.4, 3.0 | 6.8, 8.8, 9.5 | 2 |

The unchanged small put shows that the noise exceeds the cost of one round. A copy and a completion pay for a read, a check, and the sync that the check waits for.

A blob of 5 TiB takes 427 pages of 1 KiB each, one after another. One member scans them in 0.74 s in all, or 1.7 ms each, outside the replica's lock (`BenchmarkCheckLargestBlob`, warm index).

## Evidence

Without the confirmation, `TestCopiesAndCompletionsNeedAWriteQuorumOfHolders` and `TestUploadWithFiveReachableFragmentsIsRefusedAndProtectsItsHolders` got successes with 5 fragments,
and `TestStalledUploadSurvivesTheRemovalOfItsFirstHolders` an unreadable file. For that run, a sleep replaced their wait for the new finding.
`TestStalledUploadSurvivesTheDrainOfFiveMembers` failed on the code before both this change and the new handover, and passes with either.

## What remains

- The check reads the index, so damage that no read has found counts as a holder. The scrub does not cover staged fragments.
- With `last-writer-wins` and fewer than 7 complete members, the restore of a prefix does not confirm a file that is overwritten between its listing and its commit. That content was current when the call began.
- A source that renames replace without pause still starves a copy, while fewer than 7 members are complete.
- The replenisher does not slow an upload, so a member that is always slower than the upload falls further behind, as it would under committed writes.
- The origin of a copy or a completion must reach a write quorum itself, also if it forwards the write.
- A stripe is unreported for its first 1 to 1.5 s.
- A small put that is staged for a congested home pays the round too, although its `Stage` replies follow the end of its content.

# Staging as state machines

Status: current

## The problem

The rule that a large write succeeds on 7 members ran in code that the simulator never saw. Package `transfer` sent stripes with goroutines, channels and tickers.
The client decided in blocking code what a copy, a completion or a restore must confirm. The simulator had its own imitation of an upload, with one stripe, and confirmed no shared content at all.
The faults of [durability-at-commit.md](durability-at-commit.md) were all in that unsimulated code.

## The design

| Part | Job |
|---|---|
| `staging.Stripe` | Sends one stripe until 7 members of one epoch have synced it: retries, newer maps, backlogged nodes, the deadline |
| `staging.Upload` | The window, the staged prefix, cancellation |
| `coordinator.Replenisher` | Renews staged blobs, and brings their stripes to all members |
| `staging.Stager.Commit` | Reads the decided version, confirms before each attempt, and repeats a copy after a rename onto its source |
| `transfer.StagedBlob.Upload` | Blocks: reads the body, hashes in order, encodes in parallel |

| Question | Chosen | Rejected, and why |
|---|---|---|
| Order of events | One `taskqueue.Serial` for each stripe, and one for the window | One for the upload: the transport copies 2.5 MiB for each stripe inside `Call`, which would then run on one core. Not measured. |
| Lookups | A queue of reads with handlers, 16 at a time | The blocking code inside `iter.Pull`: a goroutine under another name. |
| A batch that the application drops | `runtime.AddCleanup` in the adapter | The weak pointer in the renewer: the garbage collector would decide a schedule. |
| Renewal | In the replenisher | A renewer of its own, which I built first: a second list of the same blobs, and 16 statements more. |
| Several stripes in the simulator | `erasure.SetSimulatedStripeSize(120)`, read by the four functions that divide a blob | A build tag: `go test ./...` would skip the simulator or run it at full size. `StripeSize` as a variable: buffers and the format test need the constant. |

With small stripes, "small enough to arrive with its metadata" no longer implied one stripe. `erasure.IsInlineSize` now says both.

## The check

For each acknowledged write with staged or shared content, the simulator takes the stripes from the decided history, and the answers from the `CheckStripes` replies that members sent.
A reply counts if its request left after the content was complete and after the previous attempt, if it was sent before this attempt's operation, and if its epoch is that of a batch with a decided copy.
Content that an overlapping write has made current is exempt, because that write has its own confirmation: 203 exemptions beside 2,621 checked writes in 2,000 schedules.

Random faults rarely reach the lookups. Two completions in 6,000 schedules were confirmed by their extents.
A step that stores content without three members, and shares it after the loss of others, raised that to about 15 in 2,000.
A timer placed a rename between a copy's confirmation and its commit twice in 2,000 schedules, and a hook after the confirmation does so 15 to 22 times.

| Mutant | First failing seed |
|---|---|
| The receipts of `Stage` confirm | 1 |
| An earlier attempt's confirmation counts; a resubmission keeps it | 9; 4 |
| Six members confirm a stripe; all content | 5; 1 |
| The last stripe is unchecked | 1 |
| A copy, or a completion, is not confirmed | 43; 7 |
| Parts, or a restored file, are not looked up | 75; 14 |
| A copy has no condition on its source | 584 |
| A confirmation outlasts a change of members | 14 (before: 2 of 8,000 schedules failed) |

## What it found

Both faults need a second attempt that returns the recorded result of the first, while fewer than 7 members are complete. The first attempt had confirmed its content, but the acknowledgement came later.

- **A copy** confirmed the source as it was now, although the first attempt had copied an earlier one. I first added the source at the write's starting version to the lookups, and guessed that two changes in one call would be too rare to matter.
  They occurred in 3 of 30,000 schedules. Such a copy now has an unknown outcome if its source has changed since the write began.
- **A completion** whose upload was gone confirmed whatever file its path had. It now makes no further attempt unless that file has its ETag.

Two further failures were the model's. It did not count the fragments of an undetected old disk after a readmission, and it ignored a restore in a batch with the deletion of another prefix.
After these corrections, 55,000 schedules had no violation of safety. Four failed the check that a routed inline put succeeds among faulty homes, which involves no staging.

## Cost

Go client, ten nodes on one 32-core VM at a load average of about 50, five alternating runs. Each figure is the mean of 15 puts of 64 MiB, in ms.

| Put | Before | After |
|---|---|---|
| Without MD5 | 95, 108, 113, 109, 108 | 100, 115, 101, 115, 97 |
| With MD5 | 113, 110, 139, 139, 133 | 111, 110, 136, 121, 116 |

Three earlier runs of 10 puts had 92, 97 and 100 before, and 80, 121 and 114 after. The noise exceeds any difference. A put has about 600 further allocations, for its events.
The 2,000 schedules took 31, 34 and 34 s of CPU before, and 47, 49 and 54 s after.
The product is only 10 statements shorter: callbacks cost nearly what the channels and the second list of blobs had.

## What remains

- A delayed first attempt of a copy that was confirmed without lookups has no condition. If a rename replaces the source after the second attempt's lookup, and the first then applies, the acknowledgement rested on the first confirmation. Such a copy now confirms its target afterwards (`TestEarlierAttemptOfACopyWithoutConditionNeedsItsOwnConfirmation`).
- A simulated upload has one part, because any part but the last needs 5 MiB. A simulated write with content has one change. Listings of several pages are in `shared_content_test.go`.
- No simulated node lags by 48 fragments, so only the tests of `transfer` cover the skipping of a backlogged node.

## An unknown outcome that broke P6

A repeated copy whose source had changed returned an unknown outcome if an earlier attempt had applied. The fault test met that once in 560,546 operations, with 8 members up.
Such a copy now looks up its target at the version of its result, confirms that content, and is acknowledged. The simulator counts those answers, which are newer than any attempt's.

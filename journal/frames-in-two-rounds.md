# A frame's checks run beside its two rounds, and its lookup brings its fragments

Status: current

## Problem

A save above 256 KiB read its base version, staged its stripes, checked them, took a ballot if it had none, and sent its `Accept`, one after another.
An open looked the file up, and then fetched it. Only the staging and the `Accept` depend on each other, and on the bytes.

## The check of the stripes

| Option | Verdict |
|---|---|
| Trust recent replies to `Stage` | Wrong. With 9 holders, of which 3 stop, the tenth member completes the `Accept`, and a stripe with 6 fragments is acknowledged. The simulator has that step, and the mutant `stage-receipts-confirm` |
| Replies to `Accept` say what each member holds (commit 656c6375) | Not ported. It saves 10 small messages, but changes the wire, the replica, the coordinator and the forwarding to homes, and needs a second way to rebuild |
| **Send the same `CheckStripes` beside the `Accept`, and wait for both** | Chosen. Only the writer changes, so it works with members of release 0.2.0 and through any home |

The price is the class of one error: content that is lost between the rounds has already replaced the file, so the outcome is unknown.
To keep that rare, the attempt begins early only with receipts from 9 members that are under a second old. It then takes 4 losses within that second. Without the overlap, it takes 3 of the 8 confirmed holders, between the check and the `Accept`.

A stripe ends with its seventh receipt, so the ninth is usually still on its way. Waiting for it would let two slow members delay each save. Instead the check starts at once,
and the attempt begins with the ninth receipt or the check's end, whichever is first. That is never later than before.

## The base version and the ballot

The base version follows from the write's start time, so its read may run at any time. But it also confirms the name's ID, and names the data groups of a spread allocation.
The upload now begins once that read is admitted, with the cached ID, and keeps a copy of the bytes that it reads before the answer, up to 12 MiB. A wrong guess stages them again.
A process that has never heard the allocation waits as before, or each run of the CLI would send a frame to the wrong group of a spread allocation. A Go client takes its ballot beside the staging.

## The open

| Option | Verdict |
|---|---|
| A second request, by path, on the bulk connections | Not built. A reader does not know the file's size, so each small open would send 12 requests instead of 6 |
| Treat a stripe as an inline blob: the read returns the decoded content | Not built. The read's hedges have a fixed delay, so a slow link would get all ten fragments, and a slow disk would never be remembered |
| **The first six requests ask for fragments, and the stripe's fetch adopts them** | Chosen. The read ends with any six answers. The fetch judges the pending replies like its own, and asks again where one had no fragment |

Those fragments use the foreground connection and unpooled buffers, so a process asks for them only while a round matters: for at most 16 lookups at a time, not beside 8 stripes of downloads, and not on a slow link.
A mount names the blob that it last fetched for the path, or each open of a cached or prefetched frame would move it again.

## Rounds

| 1 MiB | Before | Now | Held by |
|---|---|---|---|
| Save, with up to one member down | 4, or 5 without a ballot | 2 | `TestRoundsAndBytesOfFramesAndRanges`, `TestCheckSharesTheRoundOfTheAttemptOnlyWithNineReceipts` |
| Open, with up to three down | 2 | 1, with 1.00 times the bytes | The first, and `TestFrameNeedsNoRequestAfterItsLookup` |

A save with two members down takes 3 rounds, and with three down 4, because 7 holders verify their checksums. An open above one stripe takes 2: its first stripe would save no round.

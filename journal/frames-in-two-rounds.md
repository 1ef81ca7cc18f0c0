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
With only those limits, a gateway with 16 connections served 3,530 and 3,537 frames a second against 3,876, with 18% more CPU time for each. So it also stops at 640 frames a second; that limit's gain was not timed.
A mount names the blob that it last fetched for the path, or each open of a cached or prefetched frame would move it again.

## Rounds

| 1 MiB | Before | Now | Held by |
|---|---|---|---|
| Save, with up to one member down | 4, or 5 without a ballot | 2 | `TestRoundsAndBytesOfFramesAndRanges`, `TestCheckSharesTheRoundOfTheAttemptOnlyWithNineReceipts` |
| Open, with up to three down | 2 | 1, with 1.00 times the bytes | The first, and `TestFrameNeedsNoRequestAfterItsLookup` |

A save with two members down takes 3 rounds, and with three down 4, because 7 holders verify their checksums. An open above one stripe takes 2: its first stripe would save no round.
If the read of the base version takes over 25 ms and cannot settle it, it is repeated, which adds a round for a distant Go client. The test found that by failing on a slow machine, and now omits that round.
A mount has the same counts after the lookup of a save's `open` (`TestRounds`).

## Real TCP

Under `test/netdelay -round-trip 100ms` with Reno, in round trips, from single runs. S3 includes the one between its client and the gateway.

| 1 MiB | Default settings | Large initial windows, and no slow start after an idle time |
|---|---|---|
| Mount, open and read | 2.1 | 1.2 |
| Mount, write and close | 4.3 | 3.5 |
| S3, GET | 2.1 | 2.1 |
| S3, PUT | 5.2 | 4.1 |

- **Wrong guess: the counted rounds are the real ones.** A trace of the calls showed a second `CheckStripes` in each save. A new process starts with an estimate of 2.5 ms and takes all members for slow during its first saves,
  so the check ended with 7 answers and verified them. It now waits a quarter of a round for slow members (`TestMembersThatSeemSlowCostNoVerification`). The table precedes that change.
- The other round is TCP's. Some members still advertised a window of 95 kB after eight fragments of 175 kB. A protocol cannot remove that, and the transport does not set its windows.

## Against other stores

`scripts/bench-workloads.sh` through S3, on an idle 32-core machine with 10 nodes on loopback and one gateway, in MiB/s. Each workload ran for 2 s after 1 s of warm-up. The peers and the earlier build ran once, and this one twice.

| | Before | Now | MinIO | SeaweedFS |
|---|---|---|---|---|
| One connection: PUT 1; 8; 64 MiB | 110; 192; 576 | 138, 151; 444, 444; 576, 608 | 55; 180; 352 | 35; 52; 128 |
| One connection: GET | 381; 1,084; 1,792 | 461, 447; 1,136, 1,040; 1,632, 1,824 | 198; 580; 832 | 409; 948; 1,120 |
| 16 connections: GET | 3,876; 5,440; 5,568 | 3,530, 3,537; 5,576, 5,440; 4,992, 5,408 | 1,294; 3,028; 5,376 | 4,238; 6,688; 7,200 |
| 16 connections: PUT 1; 8 MiB | 692; 808 | 344, 220; 232, 244 | 289; 896 | 291; 160 |

One connection is faster than both peers in each cell. With 16, GET has 0.69 to 0.83 of SeaweedFS's rate, and with four gateways 0.83 to 0.94.
A profile of the gateway has system calls at 43%, AES at 23%, copies at 11%, and checksums and decoding at 7%. SeaweedFS encrypts nothing between its processes, so what stands in the way is TLS in user space.

**The last row is no regression.** Those workloads ran last, and then no system finished one PUT of 64 MiB in its 2 s, so the virtual disk was probably throttled. But the earlier build was not affected as early.
On a busy machine, two alternating runs showed no loss: 106 and 184 before against 97 and 206 for 1 MiB, and 48 and 184 against 128 and 400 for 8 MiB. The nodes wrote 1.70 times the content.
Three later alternating runs on an idle machine, each of 3 s on a new cluster, had 647 to 747 MiB/s before and 656 to 696 after for 1 MiB, and 816 to 955 against 813 to 837 for 8 MiB. The peers were not repeated.

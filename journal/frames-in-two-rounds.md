# Frames in two rounds

## Problem

A save above 256 KiB read its base version, staged, confirmed its stripes, and only then sent its `Accept`. With three members down it also verified
checksums, and a Go client that had been idle for a second also sent `Prepare`. An append took three rounds for the same reason.

## Options for the confirmation

| Option | Result |
|---|---|
| Trust recent replies to `Stage` | A holder that dies before the `Accept` leaves an acknowledged stripe with 6 fragments. The model finds that |
| Members refuse a batch whose stripes they lack | Not built. Stripes on different sets of 7 would stall every write of the allocation, and recoveries would need a new rule |
| Send one stripe inline | Not built. It helps only up to 1.5 MiB, and sends all bytes through the home |
| **Replies to `Accept` say what each member holds** | The decision and the recovery are unchanged. A write that they do not confirm is confirmed afterwards |

The price is the class of one error. Content that is lost between its staging and its `Accept` has already replaced the file, so the outcome is unknown.
The earlier design had that window after `CheckStripes`. To keep it as short, receipts count only for a second, in one epoch, and from responsive members.
A write in place needs no receipt for what it shares, because its file already depends on that. With only 7 responsive members it still confirms first, by checksum, in 6 rounds.

## The base version and the ballot

The members' logs give a base version at any later time, so its read can overlap the staging. That read also supplied the allocation's ID and its data allocations.
Both now come from caches, and the bytes that are read before the answer are kept for a second upload. A process without any earlier contact still waits,
because each short-lived one would otherwise send a frame to the primary group of a spread allocation.

`TestRoundsOfSavesAndOpens` at first passed with round trips of 20 ms, and failed with 200 ms: the ballot expired during the staging. `PrepareEarly` removes that round.

## Rounds

`TestRoundsOfSavesAndOpens` counts them in virtual time, with 0, 1 and 3 members down.

| Operation | Rounds |
|---|---|
| Save: inline; 1 to 8 MiB; 13 MiB; spread | 1, 1, 2; 2; 3; 3 |
| Append or inline range write; staged range write | 1, 1, 6; 2, 2, 6 |
| Open: up to one stripe, or a range; 8 MiB; spread | 1; 2; 2 |

Real processes agree, under `test/netdelay -round-trip 100ms` with Reno. These are medians in ms of one short run on a busy machine, healthy and with three members down. S3 has one further round.

| | 9d44eb3 | Now |
|---|---|---|
| Go client, save of 8 MiB; of 1 MiB | 942, 1,253; 1,024, 1,327 | 249, 239; 224, 315 |
| Go client, open of 8 MiB; of 1 MiB | 315, 313; 204, 204 | 218, 214; 109, 104 |
| S3, save of 1 MiB; its open | 1,020, 1,319; 406, no sample | 410, 414; 209, 207 |
| Mount, `fsync` of 1 MiB; of an append | | 314, 214; 106, 617 |

Some saves of 1 MiB take a round more than the protocol needs. The likely cause, not verified, is the receive window of a new bulk connection.

## Tail latency: both targets are missed

`BenchmarkImpairedMembers/frames` through S3, with 3 ms for each round trip, on an idle machine whose default is BBR. Each cell is the p99 in ms of three alternating runs of about 100 requests.

| Members | Save, 9d44eb3 | Now | Ratio (target 0.35) | Open, 9d44eb3 | Now | Ratio (target 0.5) |
|---|---|---|---|---|---|---|
| Healthy | 71, 81, 62 | 55, 53, 60 | 0.78 | 96, 62, 70 | 75, 67, 67 | 0.96 |
| One slow | 80, 69, 61 | 64, 62, 58 | 0.90 | 77, 77, 82 | 70, 74, 78 | 0.95 |
| One down | 71, 58, 58 | 54, 43, 53 | 0.90 | 72, 70, 60 | 78, 68, 79 | 1.12 |
| Three down | 103, 84, 87 | 63, 60, 67 | 0.73 | 67, 70, 71 | 75, 75, 92 | 1.08 |

That p99 is a file of 8 MiB, whose bytes cost more than its rounds. Its MD5 takes 11 ms and its three round trips 9, so 0.35x, or 20 to 30 ms, is about the floor without any transfer or sync.
The median open takes 33 ms with the delay and 12 without, although its three round trips explain only 9 ms. TCP's pacing and windows probably add the rest:
with 100 ms, an open of 1 MiB through S3 took 287 to 395 ms under BBR, and 209 under Reno.

## Large files

Profiles of the gateway with files of 64 MiB:

| | Shares of its CPU time |
|---|---|
| PUT | MD5 41%, SHA-256 21%, copies 11%, system calls 9%, AES 6%, XXH3 5%, coding 1% |
| GET | System calls 37%, AES 25%, copies 13% (nearly all in and below `crypto/tls`), decoding 8%, XXH3 7% |

The hashes of a PUT run beside the transfer, and the ETag and the conflict rule need them. A GET copies nothing above TLS.
Neither has a pass whose removal would close the gap to the fastest peers, so both are unchanged, apart from the cost in [piece-checksums.md](piece-checksums.md).

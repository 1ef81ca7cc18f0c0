# Independent test of large renames, mirrors and watches

Status: current

## Method

A model that had not written these mechanisms tested them on real processes for about 25 minutes.

A temporary program made random puts, multipart uploads, appends, sparse edits, copies and snapshots, and renamed, deleted and restored directories of up to 21,000 files, beside other saves.
Six runs had 861 steps. During 112 of them, 2 to 10 nodes were killed after a random delay of up to 640 ms. Each run wiped one node, and five had a retention of 2 or 3 s.
One run relocated content among 20 nodes. Three had a mirror, which was killed, paused and duplicated while its target's nodes were killed and paused, and ended with a promotion.

Each step compared listings, sampled content, an earlier version and `diff` with a model. Each run ended by checking the watch's events, reading every current byte with four nodes down, and deleting all files.
The stored bytes then had to be freed, and in two runs the segments on disk too.

Scripts covered data of the previous release, a killed promotion, a killed `mv --no-atomic`, a watch with a revoked key or a paused gateway, `log PATH` against `--full`, full disks and two devices.

## Findings

Nothing was lost, and no answer was wrong. Four faults could stop a mirror. Each is fixed, and has a subtest of `TestMirror`.

| Fault | Fix |
|---|---|
| Each run failed after a change of the source's key, which may not read the earlier key's snapshot | Compare all files, and leave that snapshot to an admin |
| A renamed directory counted twice against the target's quota during its copy | The quota does not apply to a mirror or a promotion. The total quota still does. Deleting first would not cover files that shrink |
| While the target served reads but no writes, each attempt left a snapshot in the source, which allows 4,096 | Reuse that snapshot |
| `--all --follow` never copied a name again once its mirror had ended | Retry with each listing |

## Not tested

Power cuts and old disk images during a large write, spread targets, and file pins with borrowed extents. A scrub was started in each run, but its result was not checked.

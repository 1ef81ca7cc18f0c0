# Independent test of accepts above a gap

Status: current

The test of [accepts above a gap](accepts-above-a-gap.md) and [decodable batches](decodable-batches.md) took 14 minutes, of which a cluster ran under faults for 6.

## Method

`go test ./test -run TestFaultsDuringCatchUp -gap-duration 5m -gap-seed 2` runs ten nodes and two gateways. Go and S3 clients write and check 4 KiB files and 400 KiB frames, and Go clients increment conditional counters. One of two allocations has a retention of 1 s.

In each round, with repair paused or not, three stragglers return as three other members die. Eight random faults follow: restarts and pauses of members and gateways, a further exchange of three members, and at most one emptied disk. Runs 2 and 3 could also restart all members and gateways at once.
Then all members must converge, and each acknowledged path is read with four of them killed.

A temporary build counted gaps. In runs 2 and 3 it also delayed each urgent page of a catch-up, so that more faults met an open gap.

| Run | Duration | Page delay | Acknowledged writes | Gaps opened | Replica loads with a gap | Result |
|---|---|---|---|---|---|---|
| 1 | 70 s | None | 37,602 | At least 5 | Not counted | One existing frame was reported absent |
| 2 | 206 s | 100 ms | 221,445 | 62 | 31 | Passed |
| 3, with retention 0 and absences of 7 to 11 s | 111 s | 600 ms | 67,626 | 25 | 21 | Passed |

No acknowledged write was lost, no read returned old content, and the members converged in each round.

## Finding

If content was overwritten and pruned between the lookup and the download, `Get` returned `ErrVersionPruned`, which is an `ErrNotFound`, and GetObject returned `NoSuchKey`. The path had a file at all times.
Run 1 did not record the error, so this cause of its failure is inferred. `TestFileThatIsPrunedDuringAReadIsNotReportedAbsent` reproduced the symptom through both interfaces, without a gap.

Both now report unavailability, which callers retry. An internal retry was not built, because it might never end for a file that is overwritten continuously.

## Not covered

- State transfers below a gap occurred 0 times in run 3, and never in run 2.
- No disk was reverted to an old copy, which is the case that the rule for decodable batches exists for.
- Faults came at random times, not at each step of a catch-up. Latency and errors during faults had no limit.

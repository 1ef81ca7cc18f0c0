# Test of a9acc24f: repetitions after a gateway's crash or stop

A model ran this at a744c360, on separate processes, with boto3, nginx, the AWS CLI, s5cmd and restic.

**Verdict.** The product is better with the commit, but find 1 is a new loss and needs a fix.

| | Find | Class | Repeats | 789ef861 |
|---|---|---|---|---|
| 1 | The only peer is paused for 3 to 5 s during a handover. The start becomes late by that delay, and the repetition replaces another access key's save | Loss | 5 of 5 | Keeps the save |
| 2 | `gateways remove` of a running gateway counts as a crash, and 14 to 16 calls of 12 threads get 500 | Refusal | 4 of 4 | No failure |
| 3 | A start over 2 minutes after a crash begins a new period of 500s | Refusal | 2 of 2 | No failure |
| 4 | An immediate restart hides a crash if the data directory is read-only, full or empty, or an orderly restart follows | Loss | 9 of 9 | Same |
| 5 | A gateway crashes in its first second, and stays down | Loss | 3 of 3 | Same |
| 6 | After a crash, a repetition undoes a deletion that the retention 0 has pruned | Loss | 4 of 4 | Same |
| 7 | A repetition replaces another access key's save after its own key has renamed the directory | Loss | 2 of 2 | Same |
| 8 | An attempt of over 2 minutes is not handed over, so its repetition undoes a deletion from its first second | Loss | 2 of 2 | Same |

Each has a passing control. The README lists none of them; docs/s3.md mentions the gap of 5.

**What held.** About 34,000 boto3 writes through nginx had no failure and no wrong read in 18 rolling restarts of a gateway (including upgrades from ddfcc8e and a rollback), 6 overlapping ones, and restarts of the controllers. A later save stayed after SIGKILL (500) and SIGTERM (409), also without controllers. No stop hung: the longest took 3.3 s beyond its delay, beside a paused peer. New keys, old keys and multipart uploads were served after a crash. The AWS CLI stored 600 files correctly over HTTPS, twice, during 19 stops and kills.

**Second reading of the tests.**

| Change | Strictness | Failure by chance |
|---|---|---|
| `TestS3/lost-attempt` | Weaker: the crash rule now gives its 500s. Under the rule for other access keys, copies, deletions, DeleteObjects, conditions and "dated" have lost their test; only PUT has moved | None seen |
| `TestS3/crashed-gateway`, `own-file-after-crash` | New. In a full run, earlier kills supply the evidence, and any error ends `crashFirstGateway`. No test on processes isolates the marker or the poll | None seen |
| `TestRepetitionAfterOrderlyRestarts` | New and strict | By reading, if the handover takes over about 300 ms (find 1), or its single try to an unheard peer fails |
| Known-bug test for a stop of all gateways | As strict, for the narrower bug | None seen |
| Two reordered cases, unit tests, golden test | As strict; the two now depend on their position | None seen |
| Rolling-restart script, SIGTERM in the setup | Same assertion | Not run |
| b076b488 | As strict; no assertion changed | Adds none. A stall of 0.5 s on a busy machine still counts as a pause |

At a load average of about 180, the new standalone tests passed 8 runs, seven cases of `TestS3` 12, and all of `TestS3` one.

**Not shown, and leads.** A repeated DeleteObjects with a duplicate key and a false ETag got no 500 in one try. s5cmd and restic stored correct data over HTTPS, but mostly finished before a fault. Not tried: network partitions, virtual-host style, ffmpeg behind NAT, and a handover of very many attempts. The handover's retries reuse one `Age`, which may give find 1 without a pause.

## Test coverage of the repairs

A second tester, a model, removed five parts of the repairs in one build, which passed the tests of repetitions, crashes, handovers and pauses.

| Part | Test since then |
|---|---|
| The refresh of the running marker | `TestRefreshedMarkerDatesACrashAfterALongUptime` |
| The call of `recordRestarts` in `backdateRepetition` | None |
| The `crashAge` that `handOverAttempts` sends | None |
| The repetition of a slow handover | None |
| The branch for `isStartUncertain` in `backdateRepetition` | None |

`TestRepetitionAfterOrderlyRestarts` silently discarded up to 9 setups, and so passed a build in which each first start counted as a crash.
It now logs each, and fails on persistent evidence of a crash in the first setup, unless the cluster is older than `HeartbeatTimeout`.
After that age or a discarded setup, a stall can have caused the evidence, so the setup is still repeated.

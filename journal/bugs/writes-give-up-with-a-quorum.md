# Writes gave up while a quorum kept answering them

Status: current

## Beside frequent prunes

Found by an independent test of the clients, by a model (`client_recursive_copy_fails_without_retention`).

**Symptom.** With a retention of 0, `cp -r` of 6,000 files stopped with "write was refused 8 times".

**Cause.** A batch has at most 4 copies, and a prune keeps 32 records. A forwarded write behind a longer queue is too old for the search for its duplicate. Each was repeated at once, so the queue stayed as long.

**Fix.** The repetitions back off at random, by up to 1 s, and their limit is 64.

**Test.** `TestStaleWriteIsRepeatedWithBackoff`. The script failed before and passed after, once each, at a load average of about 190.

## With slow rounds

Found by the simulator.

**Symptom.** With 10 ms of latency and 200 ms of jitter in each direction, writes through three gateways failed after 4.4 s, with 9 members up.

**Cause.** The slowest write takes about 1.7 s there without any contention. Homes preempt each other several times before one prevails, also with equal maps, because a slow first probe causes a bypass.
The deadline counted those rounds as a wait for a quorum, and left the last attempt 0.5 s.

**Fix.** An attempt of at least 250 ms that loses to another home restarts the timeout from its own start, for up to 31 attempts. Such a loss takes 7 replies.

| 12 seeds each | Runs with a failed write, before | After | Slowest write, after |
|---|---|---|---|
| Different maps | 5 | 0 | 8.3 s |
| Equal maps | 5 | 1 | 9.5 s |

After the [later changes](base-version-after-wait.md) of the router, none of the 24 runs failed.

**Failed attempts.** Six variants of a longer or faster-growing hold, two of which a `Certify` renewed, left 4 to 6 of the 12 runs with different maps failing. Excusing only 7 attempts left 2 of 24.
Excusing fast attempts too made a write that is always preempted exceed 5 s. Excusing an attempt's whole duration failed no run, but the quorum may be lost during that attempt, and the refusal is due 5 s later.

**Test.** `TestDuelWithHighJitterFailsNoWrite`, `TestSlowContentionDoesNotUseUpTheTimeout`.

**Cost.** Such a write takes longer than 5 s instead of failing.

## Open: rounds of seconds

The [call deadline](call-deadline.md) has since fixed this for writes. The rest of this section describes the earlier state.

A write still fails if its rounds together exceed 4 s (`TestKnownBugWriteFailsIfEachRoundTakesSeconds`). A coordinator cannot tell such members from lost ones, and must refuse within 5 s.

That is the likely cause of 169 failures with a quorum in one fault test with `-race`, at a load average of 280. The instrumented test at 600 operations a second, on cores that other work shared:

| Cores | Violations |
|---|---|
| 6 | None in 12,044 operations |
| 2 | 206 failures or answers after over 15 s, with the same errors. Each status took 3 to 5 s, and nodes answered neither it nor each other's probes in time. The cluster did not converge within the 5 minutes of the final check, so the record is incomplete. No wrong answer and no data race was reported. |

# Routed writes failed although a quorum was reachable

Status: current

Found by an independent test of the core and of a recorded load, by a model (`record_rerouted_write_starves_behind_busy_home`, `record_cli_saves_fail_behind_silent_gateways`, `core_unknown_outcome_after_4096_versions`). The simulator and the fault test found the last three rows.

**Causes and fixes.**

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Saves starved for 3.8 s after a brief pause | The fallback to the origin overrode the holder that the members named | It is one attempt | `TestFallbackFollowsHolderThatMembersName` |
| A CLI behind 6 silent gateways never won a ballot | After 1 s it tried only itself | It tries a member | `TestGoClientTriesMemberAfterLongSearch` |
| Unknown outcome after a bypass | The known version was over 4,096 behind | The origin searches the log for its operation, and refreshes a version that is 10 minutes old | `internal/engine/router/versions_test.go` |
| A home kept a write until its deadline | Its `Prepare` was lost, but the members seemed healthy | It returns the write after half of its timeout | `TestMovableWriteReturnsAfterHalfOfItsTimeoutIfPreparesAreLost` |
| Homes preempted each other for seconds | Their rounds outlasted the hold of 30 ms | Repeated takeovers double the hold | `TestHomesWithSlowRoundsDoNotDuel` |
| Copies failed during admissions on a saturated disk | Each lost ballot needed a new confirmation, within one timeout | A repeated confirmation restarts it, up to 7 times | `TestRepeatedConfirmationRestartsTimeout` |

The simulator no longer fails a lost call to a node within 1 s.

**Measurement.** Three simulated homes with different maps, 12 seeds, before and after the longer hold:

| Latency + jitter, ms | Runs with a failed write | Most ballots in the other runs |
|---|---|---|
| 25 + 6 | 0, 0 | 10, 6 |
| 60 + 15 | 0, 0 | 20, 7 |
| 10 + 100 | 5, 0 | 24, 9 |
| 10 + 200 | 12, 9 | none, 7 |

The remaining failures of the last row had [another cause](writes-give-up-with-a-quorum.md).

**Alternatives.** A read before each forwarded write to an idle allocation would cost most writes a round. A round time in `Prepare` needs a new wire version.

**Cost.** The first forwarded write in 10 minutes takes one more read. After a duel, a hung home keeps its ballot for up to 480 ms. With a shorter retention than 10 minutes, a bypass can still end as unknown.

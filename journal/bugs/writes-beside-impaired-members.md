# Writes failed beside a slow, isolated or full member

Status: current

Found by an independent test of the core and the clients, by a model (`core_confirmation_fails_beside_slow_holder`, `core_writes_fail_when_stragglers_reach_no_peer`, `leads_full_member_makes_outcomes_unknown`, `client_conditional_copies_refused_before_repair`).

**Causes and fixes.**

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "Members or fragments changed in each of 8 checks" | A rebuild that had merely started discarded the pass | Only a rebuilt fragment that counts does | `TestConfirmationSucceedsBesideSlowHolder` |
| With 9 voters, 3 stayed "behind" | They could get history only from peers | The coordinator relays it | `TestCoordinatorRelaysHistoryToMemberWithoutPeers` |
| Unknown outcomes with 3 members down and 1 full | Down members counted as having space | The write is refused for lack of space before it is sent | `TestWriteIsRefusedIfDownAndFullMembersPreventQuorum` |
| `ErrInvalid` for 33,400 conditional copies | Each copy added a condition | Repeated and pinned sources add none; an excess is "unavailable" | `TestCopiesAddNoRedundantConditions` |

**The relay's first form** shared one `Accept` with the chain, because a separate one would store a certificate of the new ballot that covers less than an earlier one. That limited it to 240 batches
(`core_writes_fail_when_isolated_member_lags_over_240_versions`). `RelayHistory` has no ballot, and the member treats it like a page from a peer, so the test now misses 532 versions.
It checks the sender's rights (`TestRelayedBatchRequiresRightsOfItsSender`). A node of the previous release refuses the request, which only ends the relay, so it needs no new wire version.

A copy or a completion failed before its `Accept` could start the relay (`engine_copy_fails_beside_isolated_lagging_member`, found by a model's test of the fix). A confirmation that lasts 500 ms
now inspects the members, and runs a recovery if the quorum lags (`TestCopySucceedsWithLaggingMemberWithoutPeers`).

Clients that preempted each other within the relay's delay of 1 s never started it (`engine_competing_clients_prevent_history_relay`, by another such test). The delay is now 100 ms,
and a relay outlasts its term (`TestRelayCompletesAmongCompetingCoordinators`). It therefore duplicates a slow catch-up from a peer more often.

**Open.** No snapshot is relayed, and a user cannot relay a prune or a change of the settings (`TestKnownBugUserCannotRelayAdminBatch`). Otherwise a user could forge those.

**Cost.** With 3 members down, one that is low on space now refuses small puts too, as it does large ones.

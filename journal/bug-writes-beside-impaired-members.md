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

**Open.** The relay covers 240 batches or 8 MiB. It must share one `Accept` with the chain, because a separate one would store a certificate of the new ballot that covers less than an earlier one. A member that is further behind needs a peer, and a user cannot relay a prune. Lifting that needs a new message.

**Cost.** With 3 members down, one that is low on space now refuses small puts too, as it does large ones.

# Three full members and one down stopped deletions

Found by an independent test of storage, by a model (`storage_full_members_and_one_down_refuse_deletes`). No release had the bug.

**Symptom.** With nine reachable members, `rm`, `allocation set` and `allocation delete` failed, and then `ls`.

**Cause.** Since [bug-full-nodes.md](full-nodes.md), a member below half of its reserve refused every page of history without a prune, also when a quorum needed it.

**Fix.** A voting member copies history within its metadata budget when an `Accept` of a recovery, or of a batch that adds no data, finds it behind.
Allowing that for every urgent catch-up was rejected: each refused save starts one, so saves would use up the budget.
A member that has no space for a snapshot also waits before it tries again, instead of fetching one from each peer in turn.

**Tests.** `TestFullMembersCatchUpForChangesThatAddNoData`, `TestRejoiningMemberCopiesNoHistoryUntilItHasSpace`.

**Cost.** The catch-up uses the reserve even if the quorum did not need the member.

**Limit.** A member whose missing history exceeds the budget still counts toward no write quorum of that allocation. Copying it regardless filled the disk and hung the node permanently, which is worse.

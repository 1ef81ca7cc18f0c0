# A change of grants misjudged renamed and deleted allocations

Status: current

Found by an independent test of recovery, by a model (`leads_key_grant_drops_adopted_allocation`, `recovery_added_grant_withdraws_all_grants`).

**Symptom.** After `allocation adopt`, any `key grant` removed the grant on the adopted allocation. A restore withdrew all grants of a key that had only gained
one.

**Cause.** `mergeGrants` looked a grant up by its stored name, not by its ID. Dropping a grant on a deleted allocation counted as a reduction of access.

**Fix.** Grants are merged by allocation ID, and every reply has their current names. Only live grants count for a reduction. During a recovery, a grant in an
unconfirmed group is kept.

**Test.** `TestGrantUpdateFollowsDeletedAndRenamedAllocations`.

**Cost.** A lookup of a key copies its grants.

# Recovering controllers denied an acknowledged access to the history

Found by an independent test of the operator's tools, by a model.

**How it showed.** `operator_recovery_denies_acknowledged_history_access`: `key grant --history` was acknowledged while 8 of 20 nodes were down. The controllers returned from an earlier backup, and those 8 started first.
`get --at-version` failed with "permission denied", and not as unavailable.

**Cause.** The controllers mark a key that may lack grants. Only the check of a grant used that mark, and not the check of its oldest version.

**Fix.** A member looks such a key up again before a read below the grant, or at a time. While the mark stays, it answers "not ready". A restore begins with such a read.
The lookup is necessary because the end of a verification changes no key, and so leaves the mark in the caches.

**Alternative.** With the recorders of a revocation, no state that accepts keys could lack the change. It would then report an unknown outcome with four nodes down.

**Tests.** `TestMemberDeniesNoHistoryByAKeyThatMayBeOutdated`, with a mutant, and `TestAuthorizationRenewsAKeyThatMayLackGrants`.

**Cost.** During that wait, a key without access to the history cannot read at a time, even after its grant.

**Limit.** Meanwhile the log, and the oldest version in a summary, still start at the grant. Refusing those would stop each watch of every such key.

# A write key could see a batch from before its grant

Found by a model's review of the grants.

**Symptom.** The reply to a modified client's `Prepare` had paths and fragments of a version that its key may not read.

**Cause.** A reply has the member's whole tail. On a member that lags behind the version of the grant, that tail precedes the grant.

**Fix.** Such a member refuses the `Prepare` before it changes anything, and catches up at once. The coordinator repeats the request.
For the protocol this is a lost request, which its model has. A tentative batch above the grant's version stays visible: it may still be applied, and then appears in the key's log.

**Tests.** `TestPrepareHidesTentativeBatchFromBeforeTheGrant` fails without the fix. `TestUserWritesWithASeventhMemberWhoseTailPrecedesTheGrant` covers the repetition.
The simulator has no versions in its grants. It passed 600 schedules with an overlay in which each client's grant was from the latest decided version.

**Cost.** If the member is one of the last seven, the write waits for its catch-up. If that member also reaches no peer, the key cannot write without a gateway.
That was already so unless the tail had every missing batch, because the key cannot relay batches from before its grant.

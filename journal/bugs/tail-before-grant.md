# A write key could see a batch from before its grant

Status: open

Found by a model's review of the grants.

**Symptom.** The reply to a modified client's `Prepare` has paths and fragments of a version that its key may not read.

**Cause.** A reply has the member's whole tail. On a member that lags behind the version of the grant, that tail precedes the grant.

**Failed attempt.** Such a member refused the `Prepare`, and caught up at once. That passed 600 simulated schedules in which each client's grant was from the latest decided version.
An independent test by a model (`node_new_key_cannot_write_despite_gateway`) then showed that ordinary writes failed with 7 reachable members, if the lagging one reached no peer.
A client forwards its write to a gateway only after a refused relay, which follows the `Prepare`. Forwarding earlier would not have helped without a gateway, so the change was reverted.

**Tests.** `TestKnownBugWriterSeesUndecidedBatchFromBeforeItsGrant` shows the bug. `TestUserWritesWithAnIsolatedSeventhMemberWhoseTailPrecedesTheGrant` fails with that attempt.

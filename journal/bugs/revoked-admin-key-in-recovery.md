# A revoked admin key could change a restored state

Found by an independent test of the recovery, by a model.

**How it showed.** `recovery_revoked_admin_key_works_after_restore`: before the nodes had started, the key created another admin key, which outlasted the recovery.

**Cause.** Only gateways and users waited for the nodes' revocations.

**Fix.** Until then an admin can only read the status, the maps and a key's record without its secret, and force the recovery.

**Test.** `TestAdminKeyChangesNothingBeforeTheRevocationsAreHeard`.

**Cost.** After a start of the controllers, keys cannot be created, listed or revoked until 6 nodes have called.

## The revoked key could force the recovery

`recovery_revoked_admin_key_forces_recovery`: the force ended the wait, and the key then created another.

**Cause.** Before a node is heard, the state is the same whether or not a key was revoked later. No rule on the state can refuse only revoked keys, so the authority must come from outside it.

**Fix.** Until the revocations are heard, only the key in `controller-secrets.toml` can force. Whoever can change that file has the cluster's certificate authority anyway.
Refusing every force until then was rejected: a cluster with fewer than 6 remaining nodes could never go on.

**Test.** `TestOnlyTheKeyOfTheSecretsFileForcesBeforeTheRevocationsAreHeard`.

**Cost.** Another admin must first put their key into the file, and restart the controllers.

**What remains.** A revoked key that the operator leaves in the file can force. After a legitimate force, revoked keys work until a node that knows better is heard.

**Why that has no fix.** Take two clusters with one backup and one secrets file, of which the first later revokes the key. Both lose their controllers' disks, and restore while the nodes are down.
The controllers then have equal inputs, and get an equal request. The second cluster's operator must be able to force, so the first one's revoked key can too.
Only a changed input separates them. The controllers cannot change the operator's copy of the file. Refusing the revocation until the file changes would keep a leaked key valid, and a further credential would break the released command.

# A revoked admin key could change a restored state

Found by an independent test of the recovery, by a model.

**How it showed.** `recovery_revoked_admin_key_works_after_restore`: before the nodes had started, the key created another admin key, which outlasted the recovery.

**Cause.** Only gateways and users waited for the nodes' revocations.

**Fix.** Until then an admin can only read the status, the maps and a key's record without its secret, and force the recovery.

**Test.** `TestAdminKeyChangesNothingBeforeTheRevocationsAreHeard`.

**Cost.** After a start of the controllers, keys cannot be created, listed or revoked until 6 nodes have called.

**What remains.** The revoked key can itself force the recovery, which the audit log records. The controllers have nothing by which to tell it from a valid one.

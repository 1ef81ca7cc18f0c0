# The revoked first admin key created a lasting key on empty controllers

Found by an independent test of the operator's tools, by a model: `operator_revoked_first_admin_key_creates_admin_key`.

**Cause.** Empty controllers cannot tell that they had a cluster, so they accept the admin key of their secrets. The recovery revoked that key again, but kept what it had created.

**Fix.** The first node of another origin makes every key of the empty state *provisional*, by giving it the serial at which the recovery begins.
A node whose records are older than that serial, and have the first key as revoked, makes the recovery revoke them. No key is accepted until such a node has been heard.
A client chooses a key's ID, so a node's key replaces a provisional one with the same ID. A pause of repair is refused until 10 nodes have registered.
A state that was restored from a backup without nodes creates no key until a node has registered, because any of its admin keys may have been revoked.

| Failed attempt | Why |
|---|---|
| Refuse key changes until 10 nodes have registered | 28 tests, and any setup script that creates keys before the nodes, stopped working |
| Revoke all keys of the empty state if a node has any of them as revoked | The nodes learn of a revocation on the empty state, so a later recovery revoked the valid first key too |
| List the provisional keys in the header | It needs a new format. The serial carries the same information |

**A neighbouring bug.** A node whose submission began on another state could send its catalog to empty controllers first. That raised their last group ID, and every node was then refused as part of "two clusters".
A state without groups now ignores the catalog and the keys of a node that it does not know.

**Tests.** `provisional_keys_test.go` in `internal/controlplane/server` and `recovery`, each with a mutant.

**Cost.** `repair pause` is unavailable in a cluster that has never had 10 nodes. No format changes.

An image from before the first node has [its own entry](image-kept-keys-of-revoked-key.md).

# Encrypted secrets on the controllers

Status: current

A search of a controller's data directory found all 20 secrets of 20 keys, in the Raft log and in the database, and a backup had them too. Only the nodes' copy was encrypted.
A hash cannot replace a secret, because SigV4 needs the secret itself. The options were compared by reasoning, except where a row says otherwise. None was timed: a gateway reads a key from its cache, and a controller from its memory.

| Question | Chosen | Rejected |
|---|---|---|
| Which encryption key | That of the nodes' copy, which HKDF derives from the authority's key. Every controller has it, and no recovery works without it anyway. | A key file of its own: one more file whose loss ends a cluster, and a new step in each upgrade. It would protect nothing more, because the authority's key can certify a gateway. |
| Where to encrypt | Between the state and etcd. The checksum, the digests of the shards and the merge of a recovery see the same bytes as before. | A sealed field in `KeyRecord`: a node's earlier copy would differ from the controllers', and a recovery would write plain text back. |
| What to encrypt | The one field, replaced in the encoded record. The etcd key is the associated data. | The whole record. It was built first. Records grow by a third, a backup no longer shows names and grants, and the tests that damage a key's name on the disk would find nothing to damage. |
| Records of earlier releases | Each commit rewrites up to 1 MiB of them, without a new serial, and `cluster upgrade` waits for the last. A rewrite leaves the shard's digest unchanged, so it invalidates no cache. | A migration at the start: it needs a leader, and so its own handling of failures. |

## Release 0.2.0 must still read the state

Commit 656c6375 encrypted at once, which would make a controller of 0.2.0 take its database for damaged. So the form follows the cluster version.
That alone leaves the first admin key in plain text in every new cluster's Raft log, because the first write precedes the first version. A state that is still new therefore encrypts if all controllers report that they can decrypt.
If the nodes then show version 4, the same rewrite decrypts those records again. A backup from before cluster version 5 is imported in plain text.

## A wrong key must not look like damage

A controller that cannot decode a record sets its directory aside, and rejoins. So a wrong key has to be refused earlier. `positions.json` and each backup already name the cluster's certificate,
and the secrets file is now refused unless its private key is that certificate's. After both checks, a failed decryption does mean damage.

## What an upgrade leaves

These observations are from commit 656c6375. On a cluster with 20 keys, the upgrade encrypted every record, and a new backup had no secret. But all 20 were still in each controller's Raft log and in the database's earlier revisions.
Defragmentation would not reach the log, of which etcd keeps five files of 64 MB. A rejoin does not help either, because it receives the leader's log or database file.
After a start on empty directories, from a new backup, an old one or the nodes alone, no file had a secret. So that is the documented step. It is not automatic, because it is a recovery of the controllers,
and even it does not erase a disk's free blocks. Only new keys make the earlier copies useless.

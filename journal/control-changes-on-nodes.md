# The nodes sync every control change

Status: superseded in part by [key-creation.md](key-creation.md), for the shard and the round of a new key

**Problem.** The nodes had a copy of the groups, names and revocations, but not of the keys, grants or the pause of repair. Controllers with old disks lost those,
and made a revoked admin key valid again if its successor was lost. Four smaller holes had the same cause: an answer relied on what only the controllers had.

## Keys

| Option | Verdict |
|---|---|
| Add the keys to each node's recovery record | At about 500 bytes for each of 30,000 keys, 600 nodes would submit 9 GB after every start of the controllers |
| Send each changed key with the map | The least traffic, but a new or returning node needs a second path |
| Store each key on a few nodes | A recovery would have to hear those nodes in particular |
| 1,024 shards with digests, on every node (chosen) | One path for all cases. At that size a change moves about 30 KB for each node, and a start submits only the shards that differ |

The sizes are calculated; [an independent test](tests/control-changes.md) measured them. A node must not learn the secrets or add a key, so a shard is sealed with a key that derives from the authority's. That needs no new secret, and so no step in the upgrade.

A record carries the serial of its last change, and the higher one wins. The unsealed revocations and reduction counts stay, because nodes of format 2 have only those, and because peers must read them.
Withdrawing grants by such a count must keep the record's serial, or the withdrawal would prevail over the true record. A test merges the versions and counts in 500 random orders.

## The Raft log

The check for a truncated log compared it with etcd's applied index. etcd applies entries while it writes them, so a crash during a catch-up made an intact log look damaged, and cost the quorum.
etcd does not export its synced index. But its Raft loop delivers a later read only after the write, so a linearizable read serves as the barrier.

The stored index is up to 250 ms old, and damage after it looks like a torn write. Any log with an invalid end now rejoins. After a power cut a majority can be torn, and nobody could admit them, so those start.
The flag stays until the controller has a quorum: etcd repairs the log at its start, and the second controller would otherwise take the first for intact, and wait for good.
The cost is that a torn controller beside an intact one waits for the third.

## Names

A repeated creation sends the name to the members before it answers that the allocation exists.

## Revocations without controllers

Sending the caller's key with each request would let the members refuse it at once, but adds a field and a lookup to every read, and does not help a process that has dropped a valid key.
Instead, a process whose heartbeat is overdue asks 10 random nodes each second for their revocations and reduction counts. It drops the keys that those contradict, and after 6 replies restores the others.
So a revoked key works for about 5 s more at a gateway that has just lost the controllers. A process that reaches only nodes which are cut off too cannot learn of the revocation.

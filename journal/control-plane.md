# Control plane

Status: superseded in part by [controller-recovery.md](controller-recovery.md), for controllers that have lost state

## Problem

Three controllers must create 5,000 allocations a second, know each of 600 nodes' log position within a second, revoke a key within
seconds, and report health without overstating it. They must stay off the data path. Alternatives below were rejected by reasoning
unless they have a figure.

## Decisions

**One compare-and-swap for each batch of writes.** The leader runs the waiting requests against its in-memory mirror, and commits them as one
etcd transaction that is conditional on the revision of one header key. Every rule (unique names, serial numbers, the last admin
key, epochs) is then sequential code, and a deposed leader can only lose the comparison. One transaction for each request would need
a comparison on everything that it read, and would contend on the serial number.

**Writes, heartbeats and status go to etcd's leader.** Three writers would lose each other's comparisons, and liveness and reports would
have to be exchanged or stored. Followers refer clients to the leader, whose address etcd replicates as its advertised client URL. Any
controller serves reads, after a read index. The cost: a node that reaches only followers counts as down.

**The heartbeat is the long poll for map deltas**, held for 3 s. An idle node sends nothing else. A closed connection marks a process
down after 1 s, and silence after 8 s. A node's map has only its groups and peers.

**Reports are gathered on demand.** Periodic reports would be stale by their period, so `status` would say "healthy" just after a kill.
Each request starts a numbered round, which the held heartbeats deliver at once. So there is no separate fresh mode, and no comparison of clocks.
status.md has the rest.

**Negative lookups are paced, not cached.** With a negative cache, "not found" on gateway A, create on B, put on A fails until the entry
expires. Instead, callers share the next lookup that is sent after they arrive, and one name is looked up about 10 times a second at most.
A denial likewise asks the controllers first, so a new grant works at once.

**The start-up proof has two phases.** A counter that the node increments at each start is unsafe: an old image that restarts often
enough while the controllers are down passes the recorded incarnation and position. So the incarnation is random, and the node stores
(previous incarnation, new incarnation, position at open) before it sends them, and resends the same record after a crash. The controller accepts
either incarnation at a position no lower than it recorded. Anything else raises the epochs, in the same transaction that records the
new incarnation. Positions are sent at most every 500 ms, and wait up to 200 ms to share a commit.

**Identity is a DNS name in the certificate** (`node-7.ostraka.internal`), so the standard host name check verifies the node ID, whatever
the address. etcd's peer port requires the controller name from both ends, because nodes share the authority. There is no etcd client port.

## Measured

One run on a shared 32-core VM under other load: 3 controller processes, with 600 node clients and 128 callers in a fourth, on loopback with
TLS and fsync. The nodes' reports were synthetic. `BenchmarkCreateAllocation`, which has everything in one process, gave 6,500 creations/s.

| Measure | Result |
|---|---|
| First start to first answer | 2.6 s |
| 600 nodes join and register | 0.95 s |
| 80,000 creations, with 1,470 groups formed | 7,000/s |
| Status at 600 nodes and 80,000 allocations | 35 ms |
| CPU of each controller, no nodes | 33-38 ms/s |
| CPU of the leader / a follower, 600 idle nodes | 93 / 32 ms/s |
| The same while every node's position changes | 380 / 55 ms/s |
| Leader paused: first creation / healthy again (three pauses) | 2.0 s / 5.0 s; no node was marked down |

When all controllers stopped together, the leader waited 7 s to hand over to a member that was gone. The handover now has 1 s.

## A controller with lost state

etcd assumes that a member never forgets. An empty member refuses to start ("already bootstrapped"). An old one votes, and then panics when the leader
that remembers its log length sends a heartbeat.

| Option | Verdict |
|---|---|
| Rejoin as a new member at every start | Needs no detection, but discards a good disk at each rolling restart, and has no answer when all restart together. |
| Record each controller's position in etcd, as for nodes | Every record is a write that moves the position, and it cannot be read before etcd runs. |
| Ask peers for the commit index that they saw | etcd can advance it before its own log is synced, so a power loss on all three could make two look old, and nothing would start. |
| **Each controller syncs its applied index to `positions.json`, then publishes it; peers store what they saw** | A current disk is never behind a published value. Chosen. |

The exchange runs every 250 ms on the peer port, which the controller now serves itself, so that it answers before etcd starts. A controller
needs the answer of one peer to start on its own disk, and of all to start a new cluster: otherwise two empty controllers would form one while
the third, with the data, is down. With lost state it has a majority remove its member and add a learner, and only then sets its directory aside.

- Wrong guess: `recover` around `StartEtcd` would catch a damaged database. etcd opens it on another goroutine. A hook of its logger now parks the goroutine
  that is about to panic. For panics without a log entry, two unfinished starts in a row lead to a rejoin; no test reaches that branch.
- An image that is too recent for the positions hits Raft's panic, which the same hook turns into a durable mark and an exit. If the leader has changed
  meanwhile, nothing detects it, and it catches up as a follower that is behind.
- `--sole-survivor` (etcd's `ForceNewCluster`) is off by default, because the survivor may lack the last commits, such as a raised epoch. It is ignored
  unless all other controllers answer with an empty state.

## A survivor that was behind

Superseded by [controller-recovery.md](controller-recovery.md).

A survivor can lack changes even if it was running: `ForceNewCluster` drops the log above the stored commit index, which etcd does not sync by itself. With such a state the
controllers issued allocation IDs again, so a new owner saw old files. Nodes erased the groups that they had joined since, former members voted with an erased replica, and revoked keys worked.
Running clients also ignored map deltas until etcd's revision had caught up with theirs.

| Option | Verdict |
|---|---|
| Only skip ahead in all counters | Ends the reuse of IDs, but not the erasure or the votes. It is part of the chosen design. |
| Rebuild the map from the nodes' copies | Repairs membership, but not keys or the catalog, and a former member can register before the node that knows better. Not built. |
| Nodes store etcd's revision | Storing it moves the node's position, whose report moves the revision: an idle cluster would never stop writing. |
| **Nodes store a serial that counts all changes except positions, and the controllers refuse a node whose serial they have skipped** | One synced write on each node for each heartbeat that follows a change. Chosen. |

A refusal keeps every disk intact, so a later copy of a controller can still be used. `--accept-lost-changes` overrides it. A change that no node has seen, which is at most the
last 3 s of the catalog, is lost without a refusal. Group IDs and epochs are not skipped: after the override, members that promised a lost epoch refuse the allocation's ballots, which is safer than letting the old membership decide.

## One valid certificate for each name

A join under a known name used to add a second valid certificate. The token's holder could thus hide behind a real node, and a replaced disk kept a working credential.
Now the join is refused while that process runs, and otherwise puts the previous public key on a list that every map carries (about 50 bytes for each replaced disk).
Pinning each node's current key instead would not work, because a node's map has only its peers, and it accepts every node of the cluster.

## Limits

- Certificates do not expire. A process cut off from the controllers honours a revoked key or node until it reconnects.

# Data allocations

Status: `allocation set --placement auto|spread` turns them on. They are off by default until [the remaining steps](#what-remains) are done.

## Problem

An allocation's content is on its 10 nodes, so it ends at six disks' capacity and ten disks' bandwidth. On 100 nodes, one allocation stopped at 8.5% of the cluster.

| Option | Raises the ceiling | Keeps one serial history |
|---|---|---|
| Move slots by bytes, or split groups | No | Yes |
| Shard the namespace | Yes | Only with distributed transactions |
| **Store blobs in hidden allocations of other groups** | Yes | Yes |

Replication, repair, the scrub and handovers apply to such a *data allocation* unchanged. What is new is the deletion, which spans two histories.

## The rule

The owner's history records a blob before its first byte is stored, and only the owner's committed history releases it.

| Step | History | Change |
|---|---|---|
| Reserve a range of blob IDs for one location | Owner | `ChangeReserveRange` |
| Stage the blobs, confirm them, and store them | Data allocation | `ChangeStoreBlobs` |
| Confirm them again, and publish the file | Owner | An ordinary put, whose blobs have a `Location` |
| Seal the range, by the writer or after `--upload-timeout` | Owner | `ChangeSealRange` queues it |
| Release a blob at its last reference | Owner | A prune or an abort queues it |
| Delete what the committed queue names | Data allocation | `ChangeCloseRange` with the published set, or `ChangeDeleteBlobs` |
| Remove those entries | Owner | `ChangeFinishRelease` |

A data allocation's own history names its owner. Its members read the owner's state from a quorum, and delete it only if that is deleted.

## The model

`test/model/spreading` searches all states of one save with its fallback, the collector, rollbacks, repeated and late messages, and restored controllers.

| Concurrent relocations | States |
|---|---|
| 0 | 2,332 |
| 1 | 136,340 |
| 2, without the controllers | 773,215 |

No state loses a referenced blob, and from each one the collector alone frees every other. Each of 14 broken rules is detected. Two seemed redundant, and are not:

- A deletion must leave an abort record, although a closed range also refuses late blobs. The published set may be read before a blob's release, and arrive after its deletion and a repeated store.
- A reservation must be committed, not only sent, before the store. Otherwise its rollback leaves a blob that no range covers.

The model has no fragments. Relocation is modelled, but not built.

## The simulator

Three in four schedules of `TestSeveralGroups` give one allocation two data allocations, and run the production code under all faults. Whole groups are cut off too.
After each decided batch, every remote blob that the owner names must be in its data allocation. At rest, those have no other blob, and are deleted exactly if the owner is. The simulator alone detects the eight mutants of these rules.

## Catalog, grants and plans

| Question | Chosen | Rejected |
|---|---|---|
| Where the catalog has the owner | In the name, `data@OWNER@ID`. Nodes' copies, digests, backups and recovery then carry it unchanged, and a member can derive it from its replica | A field needs its own merge rule in each of those, and an index |
| Grants | The controllers add a key's data allocations to its grants when a node or gateway fetches it. Those fetch again before they deny | A lookup of the owner after each denial would double the cost of refused requests |
| Other groups on a node | A separate directory, for the node's role as a client, that looks a group up while it is in use | A node records its map for recoveries, and derives its memberships from it |
| Who adds a location | The owner's members ask the controllers after each change, and commit the plan | The controllers have no client of the data path |
| Free space | The plan has a weight from 0 to 10 for each location. A save's base read returns them | Asking the controllers puts them on the data path |
| Deletion of the owner | Its responsible member deletes the data allocations at once. Their hourly check remains as a fallback | Deleting on the catalog's tombstone would need no committed deletion. After a lost owner, an admin names each |

In the planner alone, one allocation on 100 equal nodes reaches a mean fill of 97% before the first node is full, with 16 data groups and no move of a slot.
On 20 real nodes of 32 MiB, one allocation stored 194 MiB without a refusal, where one group holds less than 192 MiB.

## Rounds

A local save confirms and commits. A spread one confirmed, stored, confirmed and committed. The store now runs inside the owner's first confirmation, in all locations at once, and its own confirmation counts for both.
A store that takes over 500 ms, and each further attempt, confirms again. The simulator's check of confirmations is unchanged.

| Commit, counted on a fake network | Rounds |
|---|---|
| Local | 2 |
| Spread | 3 |
| Spread, with a slow store | 4 |

A process without a reserved range needs one more before the upload, so a single `ostraka put` pays two, and a third for the seal at its exit.

A stream cannot be read twice, so the fallback keeps a copy of the first window of stripes. A dead or full group fails within that window.

## The fault test

Two runs with `--spread` covered 21 of its episodes, with drains, replacements and restored controllers: 35,856 operations, 95 faults and no violation.

## Smaller decisions

- **Blobs have at most 288 MiB.** With 192 MiB, a file of 5 TiB takes 27,307 of its 50,000 extents, and 10,000 copied parts may need 30,000 more. 288 MiB takes 18,205. The window of stripes continues across blobs, so a boundary costs no round.
- **Each counter of a range has one blob.** The published set then fits one change.
- **Range records are never deleted**, as in the model. That costs two small keys for up to 1,024 blobs, each of which has a permanent record anyway.
- **Usage is counted by differences.** A replicated scan with a cursor would have to handle blobs that several files share on both sides of it. Instead the counters start at zero with format 3. What they omit is constant, so one member computes it from any snapshot, and commits it once.

## What remains

1. Relocation of existing blobs. Until then a full group recovers only through deletions or moves of slots.
2. Files from 16 KiB should spread while the owner's group lacks space, and `auto` should also react to load.
3. The fault test has 10 nodes, so its data groups share all nodes with their owners, and it does not check for leaked space. Only the simulator and three scenarios on 20 nodes cut off a whole data group.
4. A user with a write grant and a modified client can store blobs without a reservation. They escape the quota until the owner is deleted.
5. No test covers a spread upload of several blobs on real processes, or the deletion of an orphan by name.
6. An independent test, and measurements of latency. Then `auto` can become the default; `deleteDataAllocations` assumes that the default has no data allocation.

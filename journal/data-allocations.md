# Data allocations

Status: the history, the collector and the write and read paths exist, and are simulated. Nothing creates a data allocation yet, so no cluster has one.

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

`TestContentInADataAllocation` runs one life cycle on real processes, with a data allocation that the test itself sets up. Its 10 nodes are members of both groups, so they have both in their maps.

## Smaller decisions

- **Blobs have at most 288 MiB.** With 192 MiB, a file of 5 TiB takes 27,307 of its 50,000 extents, and 10,000 copied parts may need 30,000 more. 288 MiB takes 18,205. The window of stripes continues across blobs, so a boundary costs no round.
- **Each counter of a range has one blob.** The published set then fits one change.
- **Range records are never deleted**, as in the model. That costs two small keys for up to 1,024 blobs, each of which has a permanent record anyway.
- **Usage is counted by differences.** A replicated scan with a cursor would have to handle blobs that several files share on both sides of it. Instead the counters start at zero with format 3. What they omit is constant, so one member computes it from any snapshot, and commits it once.

## What remains

1. The catalog creates data allocations, commits `ChangeSetOwner` and then `ChangeAddLocation`, and hides them from listings.
2. A node's map must supply other groups on demand. Without that the collector waits, and deletes nothing.
3. A deleted owner's group must stay until its data allocations are deleted, because they need its answer.
4. Data nodes check the owner's grant, and refuse users' listings and logs, which would reveal the blob IDs of earlier versions.
5. A query for the locations, and a policy in the engine that reserves ranges ahead, sets `UploadRequest.Placement`, and falls back to a new local blob if a data group fails. Today such a failure fails the upload.
6. A save confirms twice, and stores in its data allocations one after another. That is two more rounds than a local save for one location, where one is the goal.
7. The status and the scrub attribute a lost blob to the owner's path. Then relocation, and the fault test on real processes.

# Nothing is destroyed on suspicion

Status: current

## Problem

Release 0.1.0 took a failed read as proof of loss. That is harmless for one disk, and fatal for a fault that hits several at once: a controller of a disk shelf, a cable, a wrong flag.

- `strace` injected EIO into the segment reads of 5 members for a few seconds. Each deleted its intact fragment, and the file was lost. For a file with 7 fragments, 2 members sufficed.
- One EIO on an index table wrote `LOST`. The next start set the whole store aside, and deleted it after the rebuild.
- Six nodes started once on each other's directories. Each replaced the identity, set the store aside, and never took it back.
- The compactor rotated the log of an old image while the node waited for the controllers. The position then passed for current, the disk voted, and a read was stale.
- A snapshot's pages were checked against nothing, and its installation deletes the fragments that the pages do not name.

The rule: a node deletes bytes only if committed history released them, or once a verified replacement is durable.

## Inventory

Found by searching a node's packages for removals, renames, file creations, deleted keys and overwritten keys. "Changed" marks what broke the rule.

| Where | What goes | Why that is safe |
|---|---|---|
| `Replica.releaseBlob`, prune, `CollectDeleted` | Fragments, records | A committed batch released them. |
| `undoTail`, `collectUndone` | Tentative records; later their fragments | A recovery's verdict, or a conflicting committed batch. |
| Recovery's verdict (changed) | A tentative batch | A member with a wrong checksum counts as joining. One whose read failed now counts as silent. |
| A failed read of a fragment (changed) | Nothing | The stripe is listed in the blob's missing record. |
| `Stage`, `StoreRebuilt`, `StoreSalvaged`, `storeBatch` | The earlier bytes of a fragment | The new ones are verified, a key has one valid content, and the log keeps the old ones until the write is synced. |
| `BeginSnapshot` (changed) | Replicated keys | Two members have a later committed state, with the same first page. |
| `FinishSnapshot` (changed) | Fragments that the state does not name | Every page had a witness. Staged and undone blobs stay. |
| `DiscardState` | Replicated keys, no fragment | Six members have another state at that version. It is a vote among digests; no read error leads here. |
| `Replica.Erase` | A replica | The controllers say that the node has left the group or slot. See the entries on handovers and on the controllers' recovery. |
| `InstallVotingState` | A successor's copies of uncommitted fragments | The stopped predecessor no longer has them. A handover fails while it cannot read one (changed). |
| Compaction's copy (changed) | The source of a moved fragment | The frame's checksum matched, or else the fragment's own. It used to copy wrong bytes as they were read. |
| `removeDeadSegments` | A segment | The checkpoint has no live byte in it. |
| `repairTail` | A torn last frame | No later header or seal exists, so it was never acknowledged. A read error stops the start. |
| Pebble's clean-up at `Open` (changed) | Tables that the manifest does not name | A read-only inspection precedes it, and has found the manifest consistent with the segments. |
| `prepareNewStore` | `index/` | No format file exists, and no segment has a byte. |
| `LOST` (changed) | Nothing | It only makes the next start verify the index. |
| `FORMAT` (changed) | Version 1 | Replaced atomically, after the owner is known. |
| `RESERVE`, `TEMPORARY` | No data | |
| `identity.toml` (changed) | The credentials | Not after a failed read, and not if the store is another node's of that cluster. A join token obtains new ones. |
| Setting a store aside (changed) | Its name | Reversible: each start, and a waiting registration, takes back the node's latest usable store. |
| Deleting such a store (changed) | One segment at a time | Each fragment in it is synced in the active store, is not named by the history that the node has caught up with, or is of a group that the controllers release. It used to go whole when space was low, with fragments still missing. |

## Decisions

**Where damage is recorded.** A key space of its own needs a deletion in each of five places that release a blob. A list in the blob's missing record ends with that record, and
the existing counts, the repair queue and the prune rule see it for free. The cost is a bound of 4,096 stripes for a blob. The fragment's key stays, so readers get it as soon as it is readable,
and the rebuild tries it before it asks a peer. The confirmation at a commit had to learn that a stored key is no longer proof.

**The recovery rule.** It was not in the report. With one undetected old disk, which the quorums allow, and EIO on four members, a write acknowledged on the fast path had six votes and five holders, and
was rolled back. Failing the whole `Prepare` would be simpler, but would take a member with one bad sector out of recoveries that do not need that fragment. So the reply has a flag.
A permanently unreadable tentative fragment can now block a recovery that has three joining members, until its node is removed. That costs time, and no data.

**A failed read of the index.** Readers cannot return an error, so the node must stop. It first repeats the read for 10 s. Never setting such a store aside would leave a node with one bad sector down for good,
and its fragments unreachable. So a start waits 5 minutes, and then treats the store as damaged. That is safe only because of the next two decisions.

**Ownership before any change.** The owner is a key in the store, and opening a store writes. Putting the owner into `FORMAT` would not help format 1, so `storage.Inspect` opens read-only, at the price of replaying the log twice.
The store knows a node's ID and the flag its name, and only the controllers can connect them. A join would already replace that name's certificate, so the request carries the owners' IDs and the controllers refuse first.
A store of another cluster is still set aside, as 0.1.0 documented, because nothing there can mistake it; it is now taken back.

**Salvage.** Opening a damaged store read-only fails exactly when the index is the damaged part. Fragments verify themselves, so a scan of the segments needs no index, salt or intact frame.
The first design salvaged only when the rebuild stalled, and moved segments only when space was low. Always moving segment by segment needs neither test.

**The position of an old disk.** Reading the position earlier is not enough: the node can be killed while it waits, and the next start finds the raised one. The store now keeps its position until the first write, and that write is the proof.

**A digest of a snapshot's content.**

| Option | Cost |
|---|---|
| A running sum of key and value hashes | A read of each old value on the path of every save, and a scan of every format 1 replica |
| All members stop at an agreed version | A further message round, and commits that must split there |
| One digest of the whole snapshot | Wrong pages are stored before it is known, and one call scans for minutes |
| **A digest of each page, from witnesses** | Up to 9 members read the first page and 4 the others, only during a transfer |

A busy allocation's members are never at one version. A witness keeps a snapshot of its store, and applies committed batches to an overlay until it reaches the source's version. One that is already ahead refuses,
and serves the next attempt. Without that step, the test of a busy allocation never installs a snapshot. Deleted allocations needed canonical pages, because each member collects them at its own pace.

## Checks

- The reproductions with `strace` and with the old disk pass. Five of the tests on real processes were run on release 0.1.0, and fail there.
- Release 0.1.0 was started twice on six exchanged directories, which left the file unreadable. After the upgrade the cluster was healthy and the file equal, with no file operation.

## What went wrong

- The first version of the status counted only the damage that the scrub and fetches found. The test on real processes read a small file, and waited for a finding that never came.
- The first salvage deleted the whole store, unread, once the node lacked nothing. With controllers that have forgotten a group, a node lacks nothing at once. Every segment is now read before it is deleted.
- The first test of taking a fragment back passed without that code: the other members rebuilt theirs from the readable fragment, and then served the rebuild. Its mutant showed that.

## Limits

- A snapshot drops the records of damaged fragments. The next read or scrub finds them again.
- A member whose stored content differs is logged and not copied from, but is not repaired.
- A node that was replaced before it salvaged its store keeps it until the group is complete, and does not serve from it.

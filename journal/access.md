# Access to history, and who may prune

Status: current

## The problem

In release 0.1.0 a read key that was created today could read a contract that was deleted last week, and a write key that talked to the nodes
could prune, which defeats the retention. Administrative actions left no log line.

## Inventory: each way in which a key learns or changes earlier state

| Path | Rule |
|---|---|
| `Read` at a version, at a time, of the log or of the state | The node sets `Query.OldestVersion` from the sender's grant. It is not on the wire, so a client cannot choose it. |
| `Read` of a straggler's *current* state | A member below the grant votes, and sends no answer. |
| `FetchHistory` | Batches up to the grant's version count as pruned. |
| `FetchFragments` | Needs the blob's ID, which is secret (below). |
| `Prepare` | Returns the tentative tail to a write key. A straggler's tail can precede the grant: its paths leak, and one fragment of ten. Left, because a recovery needs it. |
| Restore, directly or forwarded | `history.Rights.Permits`, at the member and at the home. |
| Prune, settings, deletion of the allocation | The same function. |
| S3 | Has no call for earlier versions. |
| `Stage` or `Accept` with other bytes under a known blob ID | Not prevented. A member holds one fragment, and cannot tell which content is right. docs/cli.md says so. |

## Blob IDs were guessable

The first plan was to filter only metadata, and treat blob IDs as capabilities. But an ID was (process, counter): any current file from a gateway
gave away the IDs of all its earlier files. Options:

| Option | Cost | Verdict |
|---|---|---|
| `FetchFragments` names a path and version, and the member checks it | A file record is decoded for each stripe; every caller (downloads, rebuilds, copies, parts) needs the path. It leaves a write key's put that names a guessed blob. | No |
| The member records when each blob stopped being current | One more index write for each overwrite | No |
| Random bits in the ID, and the counter moves to the origin so that keys stay adjacent | By arithmetic about 4 bytes in each stored copy of the ID, and 7 in its key; not measured | Chosen |

Blobs of release 0.1.0 keep their IDs, so [the second option now applies to them](bugs/guessable-blob-from-before-grant.md).

## Forbidding prunes broke P6, at first

A member takes a privileged batch from a user only if it already has it. That rule existed for quotas, which are rare; prunes happen every few seconds.
With a prune on six members and its coordinator dead, a user's recovery must keep it and cannot deliver it. In virtual time the write failed after 4 s with
an unknown outcome, because members wait 4 s for a recovery that has begun. A real cluster that pruned under four writers did not show it.
Now a member that refuses such a batch runs the recovery itself, 20 ms later for each slot: `TestUserWritesAfterAnUndecidedPrune`.

## The audit log

It hangs on the route table: every write that an admin or a joining process may call is logged, so a new endpoint cannot be forgotten.
Fields are listed by type, because logging the request's JSON would print secrets.

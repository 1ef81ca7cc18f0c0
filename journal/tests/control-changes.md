# Independent test: the nodes sync every control change

Status: current

A model that had not written [the mechanism](../control-changes-on-nodes.md) read it, and tested it against real controllers with etcd and the nodes' real clients, in one process.

| Attempt | Result | Fix |
|---|---|---|
| Two recoveries from one image, with grant changes between them, and a node that keeps the first history | Correct | |
| Remove grant A while 6 of 13 nodes are down. Restore the controller, start only those 6, and remove grant B | **Both removals were acknowledged, and A returned.** A merge keeps one whole record, and both had the reduction count 1 | A change of grants waits until a heard node must have the latest record |
| Revoke a key while 5 of 10 nodes are down | Acknowledged. The code required no node at all | The change applies, but its outcome is unknown until enough nodes have it. The first fix relies on that count |
| A torn log beside an empty controller and an intact one | Starts | |
| A torn log beside an old disk and an intact controller | **No quorum, for good:** each of the two waited for the other to admit it | A controller tells its peers that it has lost state. A learner does not count either |

Merging grant by grant would also fix the second row, and refuse nothing. It needs a serial and a tombstone for each grant, for a state that lasts minutes.
A revocation needs neither, because it is final, so it stays possible in that state.

## Cost

Measured for one node's replies, with 30,000 keys of 3 grants, and multiplied by 600. The times are single runs on a busy machine.

| Event | As written | Compressed, and sealed once for all nodes |
|---|---|---|
| First start after the upgrade | 14.1 GB, 123 s of the controllers' CPU | 3.7 GB, 6.5 s |
| One change | 13.8 MB, 120 ms | 3.6 MB, 6 ms |
| One change of a key with 10,000 grants | 915 MB, 5.4 s | 114 MB, 0.23 s |

By calculation, each change also costs 6.6 MB of digests in the nodes' queries, and a start of the controllers as much in their replies. An ordinary start of a node fetches only changed shards.

## The changed tests

They are as strict as before, with one gap: nothing checked the text of `grants_withdrawn` any more. A unit test does again.
The simulator now accepts the confirmation of a stale copy's epoch, as it did a duplicate's; the lost result that its mark required has a test in the router.

## Left open

Six outdated nodes still verify an old state for the use of keys, so a revoked key works until the first node with the revocation calls. The manual states that condition.
The pause of repair has neither new rule: the fault test resumes repair with five nodes down, as an operator would. So a pause or resumption that few nodes have recorded can be undone by a recovery.

# Relocation, and spreading by default

## Problem

[Data allocations](data-allocations.md) took only new files above 256 KiB, and only on request. An allocation of 192 KiB files was refused when the cluster was 26% full, and one that had filled its group stayed full.
Commit 656c6375 had relocation for format 3. This entry describes its port to format 5, with rotated blobs and the [rename log](rename-log.md).

## Where a blob's location is

| Option | Shared blobs | Cost |
|---|---|---|
| Rewrite the extents of each file | Needs a reverse index, or a scan of all files before any space is freed. Each rename shares a blob with an earlier version | No other code changes |
| **The blob's record names its copy** | One change serves all files, versions and snapshots | One lookup for each extent, only in an allocation with locations |

The first was not built. Further rules:

- **All 10 members of the target must have the copy.** "As many as the source" needs a second count, in which a silent member must count as a holder, so it is nearly always 10.
- **Only blobs of current files move.** The batch shows both IDs, and IDs alone protect earlier versions from a key without access to the history.
- **A tentative relocation delays no read of a file.** Otherwise one crashed relocation would make every read need 7 members. A reader that misses asks for the copy.
- **A record has its blob's size.** A writer could otherwise name a blob again with a smaller size, and a relocation would truncate it for a locked snapshot.

## What the port changed

Each of these came from reading the users of blob records that were added since format 3.

| Code | Without a change | Change |
|---|---|---|
| The check for absent keys samples blobs by ID | It counts a shared local copy under one ID and its record under the other, and takes an intact replica for damaged | Both use the copy's ID |
| The scrub confirms damage by the reference count | It rebuilds the released source of each relocation | A relocated blob has no fragments |
| A member refuses an inline ID whose fragment it has | It accepts a relocated one again, whose deletion then releases the content of other files | It checks the record too |
| A guessable ID of an earlier version is hidden | The query for its copy reveals that | The query applies the same rule |
| A copy has its own rotation | A reader of a range takes the wrong shard | The fetch maps the slots in both directions |

The pruning rule needed one call, because it asks about the current file, and not about recorded blobs.

The first design ended a fetch at the fifth absent fragment, asked for the copy, and otherwise fetched again. That doubled the time until a real loss was reported, and missed a relocation beside two paused members.
Now the fetch continues during the search, which also starts after 0.5 s with any absent fragment. A rebuild alone starts none.

## Who spreads

| Trigger | Verdict |
|---|---|
| The allocation takes 2% of a member | Kept. A node has at most 50 of those |
| Any allocation, once a member is full | As a default, one full node would give each of its 1,300 allocations four data groups. Now it needs 0.2% of the member |
| The allocation keeps a member busy | Not ported. It made small allocations depend on more nodes, without anybody's decision |

Blobs from 16 KiB move. The earlier limit of 4 KiB freed 680 bytes on a member, and added two records and a batch entry of about 350.
The choice of data groups is unchanged, because it sufficed with the moves of slots. The earlier one had created 61 groups on 22 nearly full nodes.

A plan was requested once a second for each changing allocation. It now lasts 30 s, or until the allocation has grown by 0.2% of a node.

## Results

Each is one run on real processes, on a loaded machine. The usable space is the capacity without the two reserves.

| Case | Result |
|---|---|
| One allocation of 192 KiB files beside 59 others, on 20 nodes of 64 MiB: fill of the usable space at its first refusal | 97%, of which 91% is its content |
| Saves of the others afterwards, also after 400 further attempts | 472 of 472 |
| Its data groups | 17 |
| The same with files of 48 KiB to 2 MiB, on 100 nodes of 32 MiB: fill at its first refusal | 91%, of which 81% is its content |
| Saves of the others; data groups | 472 of 472; 19 |
| An allocation that release 0.2.0 has filled, on 20 nodes of 32 MiB: first save of 192 KiB after `cluster upgrade` | After 1.5 s |
| Then of 4 MiB; of 1,000 bytes | 0.6 s; 3.3 s later |

Half of that allocation moved within 20 s, and all 883 files and the scrub were correct.
The first refusal had an unknown outcome, which came from the data group's own commit. The owner has not seen such a write, so it is now a plain lack of space.

## Checks

The simulator runs the product's relocation under all faults, and requires after each batch that no referenced blob is deleted, and at rest that no other remains. It then reads each blob by its earlier ID.
Of 2,200 further schedules, one failed, because the simulator's check of confirmations knew only an operation's first copy.
`test/mutants/relocation_catalog_test.go` has seven mutants. The model in `test/model/spreading` starts a relocation from a local blob, a remote one, or another relocation's copy.

A small spread save of over 100 ms panicked after a rebase, because it built its own base tracker, which had gained a channel meanwhile. The first implementation had the same defect. There is now one constructor.

## What remains

- On 100 nodes, seven were still below 85% at the end, and the slots that would have filled them were still moving. A new data group is not formed from the emptiest nodes.
- An edit or a copy needs 7 members of the file's data groups. With exactly 6 it fails, although it could rewrite the file in the allocation's own group.
- A process's first small save goes to the own group unless a read has told it about the shortage. Relocation moves it later.
- A reader with an outdated answer asks for the copy of each stripe again, which costs it two rounds.
- Content that only snapshots use never moves. One member relocates for an allocation, at most 256 blobs and 256 MiB at a time.
- A record of 40 bytes stays for each reserved range, so for each writer, data group and 30 s.

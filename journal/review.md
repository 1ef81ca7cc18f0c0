# Review of the code around the protocol

One reader who wrote none of the code compared it with the protocol's rules and with each caveat in `docs/`. Every finding came from reading.
The machine was overloaded, so nothing here is a measurement. "Failed first" means that the test was run against the unfixed code.

## Bugs

| Bug | How it was found | Fix | Test |
|---|---|---|---|
| **A failed `open` deleted an intact fragment.** `Store.ReadFragment` called every error damage, also `EMFILE`, `ENOMEM` and `EACCES`. A read or the scrub then discarded the fragment. A connection flood or a wrong `chown` affects all members alike, and five discards destroy the file. | The index's reads tell the environment from damage, and the fragments' reads did not. Then: who acts on that error? | Only a missing or short file, `EIO` or a wrong checksum is damage. A fetch gets "not ready" otherwise, so that no rebuild calls the file lost. | `TestFailureToOpenASegmentIsNotDamage`, `TestTemporaryReadErrorDiscardsNothing`; both failed first |
| **A mount failure on five machines ended a group for good, with all disks intact.** A node with an empty directory registers a new incarnation, which makes its real disk old. The fifth leaves five voters, who can admit nobody. | The rule "never a fifth non-voting member" was checked for replacement, and not for registration. | The fifth registration is refused and changes nothing, so the node neither votes nor invalidates its disk. `nodes remove --force` accepts the loss. | `TestFifthMemberWithLostStateWaitsAndKeepsItsDisk`; failed first |
| **One `Prepare` with the highest counter blocked an allocation forever.** The counter carries over to later epochs, so a replacement did not help. | Known. | Members refuse a counter above 2^62 plus their clock in microseconds. | `TestHighestBallotDoesNotBlockTheAllocation`; failed first |
| **A deposed controller answered from its old state.** A write that changed nothing, such as a refused creation, a repeated deletion or a join under a known name, sent etcd an empty transaction. | etcd's `IsTxnSerializable` is true for empty lists, so it skips the read index. | Such a transaction carries one linearizable read. | `TestLeaderWithoutMajorityDecidesNothingFromItsOwnState`; failed first, 3 of 3 runs |
| **A certificate whose holder never registered could not be seen or revoked.** It gave access to all data, and for a gateway to all secrets. | The procedure for a leaked token relies on `nodes list`, which showed only registrations. | Both lists show every name that has joined, and each certificate is logged. | `TestCertificateWithoutRegistrationIsListedAndRevoked` |
| **A gateway could not be revoked.** | Known. | `ostraka gateways remove`. | `TestRemovedGatewayCertificateStopsWorking` |
| **`store.unusable-*` stayed forever.** On a disk that is over half full, the rebuild could not finish beside it. | Known. | It is deleted after the rebuild, or when space is low and no file is known to be lost. Another node's store is now `store.foreign-*`, and stays: it is intact, and a swapped disk is the usual cause. | `TestDamagedStoreIsDeletedOnlyAfterTheRebuild`; the low-space case has no test |

Options for the ballot limit. A fixed limit only moves the highest counter. A limit on each step lets a writer raise four members by a million steps, which
every later coordinator must repeat on the others. A limit that rises with the clock always has a successor, and a refusal is safe. Its weakness: after such a
promise, a member whose clock is behind refuses ballots for as long as it is behind, and one whose clock is ahead can pass on a counter that the others refuse.

The waiting fifth node costs availability: it is out of all its groups until one of the other four has joined, or until it is replaced.

## Defaults that changed

| Default | Harm | Now | Cost |
|---|---|---|---|
| One member with low space cut the retention of all its allocations to 10 s | One tenant, or another program on one disk, destroyed the earlier versions of every other tenant there. | Off; `--min-retention` turns it on. `TestLowSpaceKeepsTheRetentionByDefault` failed first. | After deletes on a full cluster, an admin must also lower the retention. The error says so. |
| The earlier versions of a file that cannot be rebuilt were pruned after 7 days | They are the last readable content, and the protocol keeps them until the successor is on all members. | Off; `--lost-file-timeout` turns it on. `TestLostFileKeepsItsEarlierVersionByDefault` failed first. | That allocation is not pruned until someone restores or deletes the file, which `status` names. |
| S3 without TLS on any address | Files and presigned URLs were readable on the network. | Loopback only; `--allow-plain-http` turns it on. | A deployment needs a certificate or the flag. |

## Read without a finding

- Start-up proof: a crash at each step, a repeated registration, two processes with one name.
- Controller: the compare-and-swap, deltas, invalidation during a lookup or a prefetch, hand-over, the release of former members, erasure, rejoin.
- Collection: aborts against commits, prune permission across epochs, staged blobs across a snapshot.
- "Not applied": `ErrNotSent` in the transport, exposures in the coordinator, every exit of the router, cancellation, restaging.
- Storage: checkpoint order, segment removal, relocation against writes and readers, clones of the hash memtable, the entry cache.
- Gateway: signed headers, presigned parameters, chunk and trailer signatures, verification before the commit, the source's grant in a copy.

Checked in the source of etcd 3.7.4 and Pebble 2.1.7: a watch that catches up stops only between revisions; `Create` unlinks a file instead of truncating it, so a
leftover `TEMPORARY` cannot damage its hard link in the index; `Ingest` syncs the directory before the manifest; a failed `open` of a table keeps its errno.
S3's and TLS's behaviour was not compared with their documentation again. The descriptor shortage and the mount failure were reproduced in tests with injected errors and disks, not on real processes.

## Suspected, not confirmed or not fixed

- **"Members no longer have the result of an earlier attempt"** stays. It needs a known version that lags by 33 to 256 batches, pruned records, and a bypass.
  A fresh version costs each write to a quiet allocation a round trip. The retained records can show that a copy applied, but only a clock could show that none did.
- **A read key can force recoveries.** `Recover` runs one even without a tail, which preempts the writer and adds a batch. The reader would have to ask a holder, and the member require a stalled tail.
- **A write key can destroy its allocation's earlier versions** with a prune, although the retention needs an admin. It can also overwrite staged fragments, so refusing the prune would not be enough.
  Divergent histories from such a key would keep the whole group from being complete, and so block a drain.
- **A join token yields a certificate for an existing name**, which only the log shows. Peers would have to pin each ID's latest public key.
- **`--sole-survivor` on a controller that was behind** can issue an allocation ID again, whose old files the new owner would see. Its nodes also erase groups that it does not know.
- **A registration that arrives long after its retry** looks like an old image, and raises the epochs of a healthy node. That is safe.
- **`rm -r` in several steps** can exit with 4, "not applied", after an earlier step was applied.
- **`get -r` falls back to the latest version of each file** if its version is pruned meanwhile. It says so, but exits with 0.

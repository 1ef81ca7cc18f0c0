# Review of the code around the protocol

Status: record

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
The descriptor shortage and the mount failure were reproduced in tests with injected errors and disks, not on real processes.

## Second review

Another reader traced what the first had only suspected, and compared the gateway and TLS with their references.

| Bug | Fix | Test |
|---|---|---|
| **A PUT without `Content-Length` replaced the file with an empty one**, and got 200. HTTP gives such a request an empty body, and an unsigned payload has no hash to contradict it. S3 answers 411. | 411 `MissingContentLength`, also for a part. | `TestS3/presigned-urls`; failed first |
| **A repeated write lost its base version.** After a lost ballot at the home, a full batch or a stale version, the next attempt took a new base that included the concurrent write, and overwrote that without a conflict. | Each attempt returns its base version if a quorum has confirmed it, and later ones keep it. | `TestRepeatedWriteKeepsItsFirstBaseVersion`; failed first |
| **A read key could force recoveries without limit**, each of which preempted the writer and added a batch. | A member recovers on request only its own tail, after 200 ms without a commit. The reader asks a holder. | `TestRecoverRequestPreemptsNoWriterThatMakesProgress`; failed first |
| **A stale `--sole-survivor`** issued IDs again, and made nodes erase groups. | [control-plane.md](control-plane.md#a-survivor-that-was-behind) | `TestStaleSurvivorIsRefusedAndReusesNoID` |
| **A join token gave a second valid certificate for a name**, and a replaced disk kept one. | [control-plane.md](control-plane.md#one-valid-certificate-for-each-name) | `TestRunningProcessKeepsItsName`, `TestOnlyTheLatestCertificateOfANameIsValid` |
| **`get -r` mixed versions and exited with 0** if its version was pruned meanwhile. | It fails. | `TestCLI/pruned` |
| **`rm -r` could say "not applied"** after it had deleted the directory, but not the file of that name. | The message counts the deleted files. | `TestPartialRecursiveRemovalReportsItsCount` |

### Two unreadable files

The checker had one name, "P2 file unreadable", for a failed final read and for any get that failed during the load with at most 1 node out. The run that reported two had no final reads, and its record is gone.
Four short runs with `-race` on 1 or 2 cores had no such report. A fifth, on 2 cores with 60 busy loops for 10 s, was cut off likewise and also reported exactly two: gets that waited 4 s for an undecided write.
Its disks were then started again without the detector. All 9 allocations converged, and with 4 nodes killed all 492 final gets were answered, with no lost write or stale read. The two cases now have separate names.

That cluster had not become healthy 45 s after the busy loops ended. Recoveries preempted each other and congested the members: [recovery-congestion.md](recovery-congestion.md).

### Checked against the reference

| Subject | Reference | Result |
|---|---|---|
| S3 conditions and their precedence, ranges, listing with `StartAfter` inside a common prefix, copy conditions, 411 | The API reference in the Go SDK 1.116.1 | Only the 411 differed, apart from what `docs/s3.md` lists. |
| SigV4, presigned URLs, aws-chunked, routing of unknown subresources | Read only; the real clients' tests cover them | No finding. An unknown subresource never falls through to a plain PUT or DELETE. |
| `internal/http1`: framing, trailers, `Expect`, a truncated body | Read only | No finding. |
| etcd's peer TLS | `transport/listener.go` | `AllowedHostnames` is checked on the verified chain at both ends, and ignores the common name. No test showed that; `TestPeerPortAdmitsOnlyControllers` does. |
| etcd's `ForceNewCluster` | `etcdserver/bootstrap.go` | It drops the log above the stored commit or applied index, so even a running survivor can lose the last change. Nodes now detect that. |
| Our TLS: self-signed access keys, roles in the SAN, the pinned authority of a join | Read only | Every listener identifies its peer before it serves, and an access key's name counts only with its public key. |
| The log's asynchronous sync and raw reads | Read only | The layouts of `iocb` and `io_event` are right, a failed sync reaches the result, and a descriptor stays locked during a raw read. |
| fsync and rename | Read only | Each rename that must last is followed by a sync of its directory. `WritePrivateFile` does not sync the parents of a directory that it creates; such a loss looks like an empty disk, which is handled. |

## Second reading of two late changes

**`damageLog` was less strict.** After a checkpoint it emptied every segment, which a size check detects, so those runs never tested a damaged frame. It now appends two synced frames after the last checkpoint,
and inverts one byte of the first. That is independent of the node's timing, and stricter than the original: the intact part reaches the position that the controllers know, so only the store can detect the damage. The test requires that cause in the log.

**`witnessFormerMembers` is correct, also across a crash.** Its write is durable before the peer port opens, and so before etcd removes a member, and a later start needs no flag to keep it.
`TestInterruptedRestorationResumesWithoutWitnessedPositions` now covers that without a race. If the flag has no effect, the write only makes a controller at position 0 rejoin.
It cannot help before the survivor restarts with the flag: until then, only etcd's own check refuses an empty member, if the survivor answers and knows that member's address.

**The restoration around it was not.** After a crash between etcd's removal of the others and the record of the restoration, a start cleared `IsRestoring` if another controller had state again, such as a disk that had failed to mount.
The survivor then ran alone on its stale state, skipped no ID, and made the other two stop. It now rejoins them. `TestInterruptedRestorationYieldsToControllersWithState` failed first.

## Known, and not fixed

- **A write key can forge the author and destroy its allocation's earlier versions.** It is trusted with that allocation, so this is documented and no fault. Checks would only look like a defense:
  a member must accept other authors' batches from a recovery, and besides a prune, an `Accept` or a `Stage` can overwrite a fragment. Closing it needs signed batches, or only gateways as coordinators.
  Divergent histories from such a key would keep the whole group from being complete, and so block a drain.
- **A write whose first coordinator hangs or has lost its ballot** gets its base version at the next one. A quorum read before each forwarded write would close that, for a round trip on every save.
- **"Members no longer have the result of an earlier attempt"** is an honest unknown outcome. It needs a known version that lags by 33 to 256 batches, pruned records, and a bypass.
  A fresh version costs each write to a quiet allocation a round trip. The retained records can show that a copy applied, but only a clock could show that none did.
- **A replaced certificate is refused as a client, not as a server.** To use it, its holder must also take over the node's registered address.
- **A registration that arrives long after its retry** looks like an old image, and raises the epochs of a healthy node. That is safe.

# Journal

Each entry has one decision: the problem, the options with their numbers, the wrong guesses, and the choice. Entries are not rewritten, so earlier ones use earlier package names and figures.
An entry is *current*, *superseded* by a later one, or a *record* of a measurement or review. The [docs](../README.md#documentation) describe the product as it is.

## Bug fixes

These fixes precede format 3. They prevail over the entries from before them.

| Entry | Content |
|---|---|
| [bugs](bugs/README.md) | One entry for each fixed bug |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes cost together |
| [model-check-of-fixes](model-check-of-fixes.md) | The changed protocol rules in the model |
| [unmerged-work](unmerged-work.md) | What was kept of two changes that CI refused |

## Protocol and history

| Entry | Decision | Status |
|---|---|---|
| [commit-rule](commit-rule.md) | Decide on all ten accepts, or on seven certificates | Superseded in part by [wide-batches.md](wide-batches.md), for the decision on all ten accepts |
| [history-layout](history-layout.md) | The keys and limits of the replicated state | Current |
| [conflicts](conflicts.md) | Base versions and batch times come from the members' replies | Superseded in part by [conflict-rule.md](conflict-rule.md), for base versions |
| [durability-at-commit](durability-at-commit.md) | Confirm seven holders of each stripe before each attempt | Current |
| [handover](handover.md) | A drained member hands over its whole state | Current |
| [overload-collapse](overload-collapse.md) | Replies report the queueing delay, which scales all failure detectors and paces the clients | Current |
| [watches](watches.md) | Members tell a watcher when to read the log | Current |
| [lone-requests](lone-requests.md) | One timer descriptor for each server watches its handlers | Current |
| [recovery-congestion](recovery-congestion.md) | A window for each group limits recoveries | Current |
| [collection](collection.md) | Committed prunes free space, by ages in uptime | Superseded in part by [pruning.md](pruning.md), for the conditions of a prune and the ages of versions |
| [access](access.md) | A grant reaches back to the version at which it was given | Current |
| [roles-and-patterns](roles-and-patterns.md) | Each process caches roles beside keys, and matches patterns itself | Current |
| [maintenance](maintenance.md) | Maintenance suspends replacements, and a returned node takes its slot back by a handover | Current |
| [top](top.md) | Nodes and gateways count requests only while an admin asks | Current |
| [controller-load](controller-load.md) | What the controllers spend at full size, and what was taken off the leader | Current |
| [encrypted-secrets](encrypted-secrets.md) | Secrets are encrypted between the state and etcd, from cluster version 5 | Current |
| [format-3](format-3.md) | Stored types have tagged fields, and files have identities | Current |
| [format-4](format-4.md) | One batch upgrades an allocation, once seven members know the cluster version | Current |
| [conflict-rule](conflict-rule.md) | Members decide each conflict from exact evidence | Current |
| [old-disks](old-disks.md) | A restarted member's lack of a batch is no evidence | Current |
| [pruning](pruning.md) | A prune needs a deletion, or 8 fragments of the successor | Current |
| [rename-log](rename-log.md) | A prune follows a log of renames to the successor, and overwrites record nothing | Current |
| [state-transfer](state-transfer.md) | A state transfer continues at any witness, and ends in bounded steps | Current |
| [snapshots](snapshots.md) | A snapshot is a pin that prunes respect, and its deletion waits for the retention | Current |
| [data-allocations](data-allocations.md) | A large allocation stores content in other groups | Current |
| [wide-batches](wide-batches.md) | Each member gets two fragments of a small file, so eight accepts decide | Superseded in part by [one-round-on-seven.md](one-round-on-seven.md), for small batches |
| [one-round-on-seven](one-round-on-seven.md) | Each member gets three fragments of a small file, so any seven accepts decide | Current |
| [base-version-in-doubt](base-version-in-doubt.md) | A commit dates its decision, and a write in doubt waits for it | Current |

## Engine and transport

| Entry | Decision | Status |
|---|---|---|
| [router](router.md) | Members name the holder of a ballot to a contender | Current |
| [homes-and-idle-ballots](homes-and-idle-ballots.md) | A refused `Accept` is the next `Prepare`, and members say when an allocation needs a home | Current |
| [busy-allocations](busy-allocations.md) | Waiting readers leave the recovery to a member, and a new home has a tenure | Current |
| [forwarding](forwarding.md) | Each allocation has a home gateway | Superseded by [router.md](router.md), except for the rules on repeating a write |
| [contention](contention.md) | Busy allocations, overload and congested homes | Superseded in part by [router.md](router.md), for declines, substitutes and duels |
| [staging](staging.md) | Staging and confirmation are state machines | Current |
| [engine](engine.md) | The engine is internal, and each call has one deadline | Current |
| [large-files](large-files.md) | Buffers, read-ahead and connections of large transfers | Superseded in part by [staging.md](staging.md), for the sending of stripes |
| [network-delay](network-delay.md) | A TUN device delays loopback for benchmarks, and tests count rounds in lockstep | Current |
| [disk-runs](disk-runs.md) | A request for a fragment names the run that its member should read | Current |
| [fragment-hedges](fragment-hedges.md) | A fragment is late only against the others of its stripe | Current |
| [frames-in-two-rounds](frames-in-two-rounds.md) | A frame's checks run beside its two rounds, and its lookup brings its fragments | Current |
| [md5-beside-writes](md5-beside-writes.md) | A mount computes MD5 beside its writes | Current |
| [pieces](pieces.md) | A member cuts a short range from its verified fragment | Current |
| [rotation](rotation.md) | A blob's ID rotates its shards over the slots | Current |
| [read-ahead](read-ahead.md) | Read-ahead is bounded by the link's rate, and has no queue | Current |
| [uploads-yield](uploads-yield.md) | An upload on a slow link yields to small calls | Current |
| [transport](transport.md) | The codec, the connections and their health | Superseded in part by [versions.md](versions.md), for the negotiation of versions |
| [versions](versions.md) | One table of messages, negotiated wire versions, and a cluster version | Superseded in part by [cluster-upgrade.md](cluster-upgrade.md), for when the version rises |
| [cluster-upgrade](cluster-upgrade.md) | An admin raises the cluster version, after a check of the connected clients | Current |
| [wake-ups](wake-ups.md) | A lone message is written without a hand-off | Current |
| [paused-node](paused-node.md) | What a paused node and a new connection cost | Current |
| [admission](admission.md) | Requests are admitted by their queueing delay, fairly by allocation and key | Current |

## Nodes

| Entry | Decision | Status |
|---|---|---|
| [node-storage](node-storage.md) | One log for all writes, with a Pebble index as its checkpoint | Superseded in part by [nothing-destroyed-on-suspicion.md](nothing-destroyed-on-suspicion.md), for read errors and lost state |
| [node-memtable](node-memtable.md) | The cost of a save on a node | Current |
| [node-wake-ups](node-wake-ups.md) | How a node syncs | Current |
| [disk-waits](disk-waits.md) | A request that misses the caches is repeated after a prefetch | Current |
| [nothing-destroyed-on-suspicion](nothing-destroyed-on-suspicion.md) | A node keeps what it cannot read or identify | Current |
| [repair-discovery](repair-discovery.md) | Members find their work by comparing digests | Current |
| [repair-throttle](repair-throttle.md) | Repair gets an adaptive share of a core | Current |
| [repair-empty-node](repair-empty-node.md) | Rebuilding an empty node | Current |
| [repair-return](repair-return.md) | The foreground while nodes return | Current |
| [repair-packages](repair-packages.md) | Repair is divided into packages that own their state | Current |
| [release-lineage](release-lineage.md) | A replica is erased only if the members' lineage has its last batch | Current |
| [scrub-by-blob](scrub-by-blob.md) | The scrub reads by blob, and three peers confirm each page | Superseded in part by [scrub-by-segment.md](scrub-by-segment.md), for the order of its reads |
| [scrub-by-segment](scrub-by-segment.md) | The scrub scans the segments sequentially, and then checks references in pages | Current |
| [stragglers-in-a-quorum](stragglers-in-a-quorum.md) | Why writes stall when stragglers become part of the quorum | Current |
| [compaction](compaction.md) | Compaction goes by cost and benefit, and writes slow before they are refused | Current |
| [two-devices](two-devices.md) | A node keeps large fragments on a second device | Current |
| [device-queue](device-queue.md) | Each device has one queue, which charges disk time to four priorities | Current |
| [rebuild-locality](rebuild-locality.md) | Blob IDs begin with the time, and a busy node sorts up to 8 GiB in one migration | Current |
| [standby-compactor](standby-compactor.md) | A second compactor serves the flash while the hard disk hangs or fails | Current |
| [long-runs](long-runs.md) | Packs are sorted by key, and are written and read in runs | Current |
| [rebuild-on-hard-disks](rebuild-on-hard-disks.md) | A rebuild fetches runs, and has a deadline that sets its share of the disks | Current |
| [index-memory](index-memory.md) | The index's cache and filter follow the node's memory, and its tables are small | Current |
| [disk-emulation](disk-emulation.md) | Hard disks are emulated as block devices, beneath unchanged binaries | Current |

## Control plane

| Entry | Decision | Status |
|---|---|---|
| [control-plane](control-plane.md) | Controllers embed etcd, and mirror it in memory | Superseded in part by [controller-recovery.md](controller-recovery.md), for controllers that have lost state |
| [controller-recovery](controller-recovery.md) | Controllers recover their state from the nodes | Superseded in part by [recovery-without-force.md](recovery-without-force.md), for the forced recovery |
| [etcd-maintenance](etcd-maintenance.md) | Peer addresses come from the flags, and the database reclaims its space | Current |
| [placement](placement.md) | Groups reuse member sets | Superseded in part by [placement-by-bytes.md](placement-by-bytes.md), for the load of a node |
| [membership](membership.md) | Drains, replacement and rebalancing | Superseded in part by [handover.md](handover.md), for the end of a copy and the release of former members |
| [slow-node-drain](slow-node-drain.md) | Naming and draining a slow node | Superseded in part by [handover.md](handover.md), for the end of a drain |
| [status](status.md) | A survey in two rounds proves redundancy under writes | Superseded in part by [health-model.md](health-model.md), for what counts as healthy |
| [health-model](health-model.md) | The health derives from one list of findings | Superseded in part by [status-evidence.md](status-evidence.md), for the evidence that a verdict needs |
| [operations](operations.md) | Metrics, shutdown and the dashboard | Superseded in part by [health-model.md](health-model.md), for metrics and alerts |
| [control-plane-packages](control-plane-packages.md) | The controller is divided into packages that own their state | Current |
| [recovery-without-force](recovery-without-force.md) | A recovery waits until each holder is heard or declared lost | Current |
| [control-changes-on-nodes](control-changes-on-nodes.md) | Nodes sync keys, grants and the pause of repair | Superseded in part by [key-creation.md](key-creation.md), for the shard and the round of a new key |
| [key-creation](key-creation.md) | Consecutive keys share a shard, and a creation waits only for its recorders | Current |
| [client-maps](client-maps.md) | Clients subscribe to their allocations, and a starting controller replays its change log | Current |
| [status-evidence](status-evidence.md) | The status asserts only what it has measured | Current |
| [placement-by-bytes](placement-by-bytes.md) | Slots are placed and balanced by bytes | Current |
| [small-slots](small-slots.md) | New blobs avoid a data group with a large slot, so all survivors share a lost rack | Current |
| [file-sums](file-sums.md) | Spans of paths store sums and a version, so `du` and `diff` skip most files. `mv` and `restore` can work in steps | Current |
| [relocation](relocation.md) | A blob moves to another group by a record that names its copy, so large allocations spread by default | Current |

## Interfaces

| Entry | Decision | Status |
|---|---|---|
| [gateway](gateway.md) | The S3 gateway | Current |
| [http-server](http-server.md) | The gateway has its own HTTP/1 server | Current |
| [small-requests](small-requests.md) | The cost of a small request above the coordinator | Current |
| [s3-multipart-and-copy](s3-multipart-and-copy.md) | Uploads live in the history, and copies share fragments | Superseded in part by [conflicts.md](conflicts.md), for overlapping uploads, and by [durability-at-commit.md](durability-at-commit.md) for copies |
| [s3-clients](s3-clients.md) | Which headers the gateway ignores | Current |
| [trees-and-history](trees-and-history.md) | Stored trees, restores and admin-only changes | Superseded in part by [working-copies.md](working-copies.md), for `get -r` and `put -r`, and by [access.md](access.md) for admin-only changes |
| [working-copies](working-copies.md) | `get -r` and `put -r` record what they transferred | Superseded in part by [working-copy-record.md](working-copy-record.md), for the location of the record |
| [working-copy-record](working-copy-record.md) | A working copy contains its record, its intents and a trash | Current |
| [s3-calls](s3-calls.md) | One S3 call is one write, from its arrival in the kernel | Current |
| [merged-working-copies](merged-working-copies.md) | A copied record vouches only for later edits | Current |
| [sdk-repetitions](sdk-repetitions.md) | One rule for an SDK's repetitions fails rolling restarts, so the handover stays | Current |
| [gateways-ask-each-other](gateways-ask-each-other.md) | A gateway asks the others about a client's earlier requests | Current |
| [mount](mount.md) | The mount, with its conflicts, range writes and locks | Current |
| [mount-exact-names](mount-exact-names.md) | What an exact `stat` would cost on a mount | Current |
| [mount-packages](mount-packages.md) | The packages of the mount, and their states | Current |
| [mount-rounds](mount-rounds.md) | One round for each system call on a mount, and pages for many stats | Current |
| [mount-programs](mount-programs.md) | The rounds of `tar`, Git and Samba on a mount, the bound on its names, and why direct I/O stays serial | Current |
| [mount-model-test](mount-model-test.md) | Random calls on two mounts against a model of the manual | Current |
| [pinned-views](pinned-views.md) | A read-only file system for snapshots and versions, and a content cache that outlasts the process | Current |
| [jobs](jobs.md) | `ostraka run`: an overlay on a pinned view, and one conditional operation | Current |

## Tests and reviews

| Entry | Decision | Status |
|---|---|---|
| [simulation](simulation.md) | The simulator runs the production code | Current |
| [router-simulation](router-simulation.md) | Routers, duels and cascades in the simulator | Current |
| [contradictions](contradictions.md) | What became of 16 contradictions in the manual | Current |
| [fault-tests](fault-tests.md) | Fault tests on real processes | Current |
| [fault-test-procedures](fault-test-procedures.md) | The fault test covers operator procedures and the status | Current |
| [local-cluster](local-cluster.md) | The local cluster has no supervisor | Current |
| [ci](ci.md) | The stages of continuous integration | Current |
| [flaky-tests](flaky-tests.md) | The search for flaky tests | Record |
| [test-review](test-review.md) | A review of the tests that changed since 0.1.0 | Current |
| [second-reading](second-reading.md) | A review of later changes to tests, and of the arguments for the open bugs | Record |
| [second-reading-of-format-5](second-reading-of-format-5.md) | A review of the tests that format 5 changed | Record |
| [promise-review](promise-review.md) | A comparison of the manual's promises with those of the format 3 release | Record |
| [tests](tests/README.md) | One report for each attempt to break a change, by someone who did not write it | Record |
| [review](review.md) | A review of the code around the protocol | Record |
| [design-review](design-review.md) | A review of the design before 0.1.0 | Record |
| [newcomer](newcomer.md) | Following the docs as a first-time user | Record |

## Measurements

| Entry | Decision | Status |
|---|---|---|
| [disk-time](disk-time.md) | Where the time of hard disks goes | Record |
| [bench-method](bench-method.md) | How benchmarks measure and check | Current |
| [studio-benchmark](studio-benchmark.md) | How the main job is measured from independent clients | Current |
| [baseline](baseline.md) | The baseline for speed | Record |
| [roofline](roofline.md) | The limits of one machine | Record |
| [throughput](throughput.md) | Throughput on one machine | Record |
| [tail-latency](tail-latency.md) | Tail latency on many machines | Record |
| [time-at-full-size-0.2.0](time-at-full-size-0.2.0.md) | Where the time goes with 30,000 clients on 600 nodes | Record |
| [time-at-full-size-first-changes](time-at-full-size-first-changes.md) | The same with load reports, one round on 7 members and partial maps | Record |
| [time-at-full-size-with-homes](time-at-full-size-with-homes.md) | The same with idle ballots and stable homes | Record |
| [time-at-full-size-with-separate-gateways](time-at-full-size-with-separate-gateways.md) | The same with more generators, and gateways on their own machines | Record |
| [time-at-full-size-with-busy-allocations](time-at-full-size-with-busy-allocations.md) | The same after the fix for busy allocations | Record |
| [cost-of-format-3](cost-of-format-3.md) | What format 3 and the rules against losses cost | Record |
| [cost-of-format-3-fixes](cost-of-format-3-fixes.md) | What the fixes to the format 3 release cost | Record |

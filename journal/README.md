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
| [recovery-congestion](recovery-congestion.md) | A window for each group limits recoveries | Current |
| [collection](collection.md) | Committed prunes free space, by ages in uptime | Superseded in part by [pruning.md](pruning.md), for the conditions of a prune and the ages of versions |
| [access](access.md) | A grant reaches back to the version at which it was given | Current |
| [format-3](format-3.md) | Stored types have tagged fields, and files have identities | Current |
| [format-4](format-4.md) | One batch upgrades an allocation, once seven members know the cluster version | Current |
| [conflict-rule](conflict-rule.md) | Members decide each conflict from exact evidence | Current |
| [old-disks](old-disks.md) | A restarted member's lack of a batch is no evidence | Current |
| [pruning](pruning.md) | A prune needs a deletion, or 8 fragments of the successor | Current |
| [snapshots](snapshots.md) | A snapshot is a pin that prunes respect, and its deletion waits for the retention | Current |
| [data-allocations](data-allocations.md) | A large allocation stores content in other groups | Current |
| [wide-batches](wide-batches.md) | Each member gets two fragments of a small file, so eight accepts decide | Current |

## Engine and transport

| Entry | Decision | Status |
|---|---|---|
| [router](router.md) | Members name the holder of a ballot to a contender | Current |
| [forwarding](forwarding.md) | Each allocation has a home gateway | Superseded by [router.md](router.md), except for the rules on repeating a write |
| [contention](contention.md) | Busy allocations, overload and congested homes | Superseded in part by [router.md](router.md), for declines, substitutes and duels |
| [staging](staging.md) | Staging and confirmation are state machines | Current |
| [engine](engine.md) | The engine is internal, and each call has one deadline | Current |
| [large-files](large-files.md) | Buffers, read-ahead and connections of large transfers | Superseded in part by [staging.md](staging.md), for the sending of stripes |
| [transport](transport.md) | The codec, the connections and their health | Superseded in part by [versions.md](versions.md), for the negotiation of versions |
| [versions](versions.md) | One table of messages, negotiated wire versions, and a cluster version | Current |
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
| [scrub-by-blob](scrub-by-blob.md) | The scrub reads by blob, and three peers confirm each page | Current |
| [stragglers-in-a-quorum](stragglers-in-a-quorum.md) | Why writes stall when stragglers become part of the quorum | Current |
| [compaction](compaction.md) | Compaction goes by cost and benefit, and writes slow before they are refused | Current |
| [two-devices](two-devices.md) | A node keeps large fragments on a second device | Current |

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
| [control-changes-on-nodes](control-changes-on-nodes.md) | Nodes sync keys, grants and the pause of repair | Current |
| [status-evidence](status-evidence.md) | The status asserts only what it has measured | Current |
| [placement-by-bytes](placement-by-bytes.md) | Slots are placed and balanced by bytes | Current |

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
| [gateways-ask-each-other](gateways-ask-each-other.md) | A gateway asks the others about a client's earlier requests | Current |
| [mount](mount.md) | The mount, with its conflicts, range writes and locks | Current |
| [mount-exact-names](mount-exact-names.md) | What an exact `stat` would cost on a mount | Current |
| [mount-model-test](mount-model-test.md) | Random calls on two mounts against a model of the manual | Current |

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
| [promise-review](promise-review.md) | A comparison of the manual's promises with those of the format 3 release | Record |
| [independent-test-losses](independent-test-losses.md) | An attempt to lose acknowledged data | Current |
| [independent-test-health](independent-test-health.md) | An attempt to make the status wrong | Current |
| [review](review.md) | A review of the code around the protocol | Record |
| [design-review](design-review.md) | A review of the design before 0.1.0 | Record |
| [newcomer](newcomer.md) | Following the docs as a first-time user | Record |
| [independent-test-control-changes](independent-test-control-changes.md) | An attempt to lose changes of keys | Current |
| [independent-test-conflicts](independent-test-conflicts.md) | An attempt to break the conflict rule and the upgrade to format 3 | Current |
| [independent-test-s3-calls](independent-test-s3-calls.md) | An attempt to apply an S3 call twice or late | Current |
| [independent-test-working-copies](independent-test-working-copies.md) | An attempt to make working copies lose files | Current |
| [independent-test-status-evidence](independent-test-status-evidence.md) | An attempt to break the status's evidence, the lineage and the scrub | Current |
| [independent-test-mount](independent-test-mount.md) | An attempt to make the mount lose or mix a save | Current |
| [independent-test-pruning](independent-test-pruning.md) | An attempt to break pruning and bounded blobs | Current |
| [independent-test-old-disks](independent-test-old-disks.md) | An attempt to make old disks lose acknowledged writes | Current |
| [independent-test-placement](independent-test-placement.md) | An attempt to make a recovery of the controllers lose data | Current |
| [independent-test-snapshots](independent-test-snapshots.md) | An attempt to break snapshots and watches | Current |
| [independent-test-write-path](independent-test-write-path.md) | A third recorded check, and an attempt to break the fixes for slow links and appends | Record |
| [independent-test-locked-ranges](independent-test-locked-ranges.md) | An attempt to break the merging of locked ranges, which was then reverted | Record |
| [independent-test-checksums](independent-test-checksums.md) | An attempt to break MD5 by default, repetitions and the second detection of merges | Record |
| [independent-test-mount-sizes](independent-test-mount-sizes.md) | An attempt to break the fixes of the mount's locks and mappings | Record |
| [independent-test-node-fixes](independent-test-node-fixes.md) | An attempt to break the later fixes of nodes and controllers | Record |
| [independent-test-merged-copies](independent-test-merged-copies.md) | An attempt to break the detection of merged working copies, and earlier clients during an upgrade | Record |
| [independent-test-repetitions](independent-test-repetitions.md) | A second recorded check, and an attempt to break repetitions and slow links | Record |
| [independent-test-mount-locks](independent-test-mount-locks.md) | An attempt to break the mount's locks and mappings | Record |
| [independent-test-upgrades](independent-test-upgrades.md) | An attempt to break upgrades, with their backups and working copies | Record |
| [independent-test-client-regressions](independent-test-client-regressions.md) | A search for regressions in the mount and the gateways' repetitions | Record |
| [independent-test-format-4](independent-test-format-4.md) | An attempt to break format 4, the pruning of moved files and the release of spread content | Record |
| [independent-test-large-clusters](independent-test-large-clusters.md) | An attempt to break recoveries, revocations and upgrades beside nodes that are down | Record |
| [independent-test-mount-saves](independent-test-mount-saves.md) | A second attempt to break the mount's saves, renames and locks | Record |
| [independent-test-recorded-check](independent-test-recorded-check.md) | A recorded check of the fixes to the format 3 release | Record |
| [independent-test-cluster-fixes](independent-test-cluster-fixes.md) | An attempt to break the fixes of the write rule, pruning and deadlines, and the upgrade | Record |
| [independent-test-mount-fixes](independent-test-mount-fixes.md) | An attempt to break the fixes of the mount's names, locks, bases and appends | Record |
| [independent-test-call-start](independent-test-call-start.md) | An attempt to break the fixes of S3 calls and working copies | Record |
| [independent-test-format-3-operator](independent-test-format-3-operator.md) | An attempt to break that release's upgrades, drains and two devices | Record |
| [independent-test-format-3-clients](independent-test-format-3-clients.md) | An attempt to break that release's S3 gateway, CLI and Go client | Record |
| [independent-test-format-3-core](independent-test-format-3-core.md) | A recorded check of the format 3 release, and an attempt to break its core | Record |
| [independent-test-mappings](independent-test-mappings.md) | An attempt to break mappings under locks, and the markers of working copies | Record |
| [independent-test-lost-files](independent-test-lost-files.md) | An attempt to break upgrades, the operator's procedures and the handling of lost files | Record |
| [independent-test-full-members](independent-test-full-members.md) | A recorded check, and an attempt to break pruning, full members and the conflict rule | Record |
| [independent-test-gateway-crashes](independent-test-gateway-crashes.md) | An attempt to break repetitions after a gateway's crash or stop | Record |
| [independent-test-renamed-lost-files](independent-test-renamed-lost-files.md) | An attempt to break the pruning of renamed, lost files, and the search for those | Record |
| [independent-test-copies-on-filesystems](independent-test-copies-on-filesystems.md) | An attempt to break the detection of merged working copies on five filesystems | Record |
| [independent-test-raced-creations](independent-test-raced-creations.md) | An attempt to break the mount's creations, renames and mappings | Record |
| [independent-test-creation-repairs](independent-test-creation-repairs.md) | An attempt to break the repairs of raced creations on a mount | Record |
| [independent-test-second-renames](independent-test-second-renames.md) | An attempt to break pruning after a second rename, and the counts of lost files | Record |
| [independent-test-gateway-handover](independent-test-gateway-handover.md) | An attempt to break the repairs of a gateway's handover | Record |
| [independent-test-late-markers](independent-test-late-markers.md) | An attempt to break timed-out saves, late markers of working copies, and the status after a failover | Record |
| [independent-test-deleted-paths](independent-test-deleted-paths.md) | An attempt to break pruning after a deletion at a lost file's former path | Record |
| [independent-test-appends-to-creations](independent-test-appends-to-creations.md) | An attempt to break appends, deletions and modes of raced creations | Record |
| [independent-test-last-recorded-check](independent-test-last-recorded-check.md) | The last recorded check before release 0.2.0 | Record |
| [independent-test-last-fixes](independent-test-last-fixes.md) | An attempt to break the last fixes of handovers and pruning | Record |

## Measurements

| Entry | Decision | Status |
|---|---|---|
| [bench-method](bench-method.md) | How benchmarks measure and check | Current |
| [baseline](baseline.md) | The baseline for speed | Record |
| [roofline](roofline.md) | The limits of one machine | Record |
| [throughput](throughput.md) | Throughput on one machine | Record |
| [tail-latency](tail-latency.md) | Tail latency on many machines | Record |
| [cost-of-format-3](cost-of-format-3.md) | What format 3 and the rules against losses cost | Record |
| [cost-of-format-3-fixes](cost-of-format-3-fixes.md) | What the fixes to the format 3 release cost | Record |

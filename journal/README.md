# Journal

Each entry has one decision: the problem, the options with their numbers, the wrong guesses, and the choice. Entries are not rewritten, so earlier ones use earlier package names and figures.
An entry is *current*, *superseded* by a later one, or a *record* of release 0.1.0. The [docs](../README.md#documentation) describe the product as it is.

## Bug fixes

These are later than the entries below, and prevail where they differ.

| Entry | Content |
|---|---|
| [bugs](bugs/README.md) | One entry for each fixed bug |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes cost together |
| [model-check-of-fixes](model-check-of-fixes.md) | The changed protocol rules in the model |
| [unmerged-work](unmerged-work.md) | What was kept of a change that CI refused |

## Protocol and history

| Entry | Decision | Status |
|---|---|---|
| [commit-rule](commit-rule.md) | Decide on all ten accepts, or on seven certificates | Current |
| [history-layout](history-layout.md) | The keys and limits of the replicated state | Current |
| [conflicts](conflicts.md) | Base versions and batch times come from the members' replies | Current |
| [durability-at-commit](durability-at-commit.md) | Confirm seven holders of each stripe before each attempt | Current |
| [handover](handover.md) | A drained member hands over its whole state | Current |
| [recovery-congestion](recovery-congestion.md) | A window for each group limits recoveries | Current |
| [collection](collection.md) | Committed prunes free space, by ages in uptime | Current |
| [access](access.md) | A grant reaches back to the version at which it was given | Current |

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

## Control plane

| Entry | Decision | Status |
|---|---|---|
| [control-plane](control-plane.md) | Controllers embed etcd, and mirror it in memory | Superseded in part by [controller-recovery.md](controller-recovery.md), for controllers that have lost state |
| [controller-recovery](controller-recovery.md) | Controllers recover their state from the nodes | Current |
| [etcd-maintenance](etcd-maintenance.md) | Peer addresses come from the flags, and the database reclaims its space | Current |
| [placement](placement.md) | Groups reuse member sets | Current |
| [membership](membership.md) | Drains, replacement and rebalancing | Superseded in part by [handover.md](handover.md), for the end of a copy and the release of former members |
| [slow-node-drain](slow-node-drain.md) | Naming and draining a slow node | Superseded in part by [handover.md](handover.md), for the end of a drain |
| [status](status.md) | A survey in two rounds proves redundancy under writes | Superseded in part by [health-model.md](health-model.md), for what counts as healthy |
| [health-model](health-model.md) | The health derives from one list of findings | Current |
| [operations](operations.md) | Metrics, shutdown and the dashboard | Superseded in part by [health-model.md](health-model.md), for metrics and alerts |

## Interfaces

| Entry | Decision | Status |
|---|---|---|
| [gateway](gateway.md) | The S3 gateway | Current |
| [http-server](http-server.md) | The gateway has its own HTTP/1 server | Current |
| [small-requests](small-requests.md) | The cost of a small request above the coordinator | Current |
| [s3-multipart-and-copy](s3-multipart-and-copy.md) | Uploads live in the history, and copies share fragments | Superseded in part by [conflicts.md](conflicts.md), for overlapping uploads, and by [durability-at-commit.md](durability-at-commit.md) for copies |
| [s3-clients](s3-clients.md) | Which headers the gateway ignores | Current |
| [trees-and-history](trees-and-history.md) | Stored trees, restores and admin-only changes | Superseded in part by [working-copies.md](working-copies.md), for `get -r` and `put -r`, and by [access.md](access.md) for admin-only changes |
| [working-copies](working-copies.md) | `get -r` and `put -r` record what they transferred | Current |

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
| [independent-test-losses](independent-test-losses.md) | An attempt to lose acknowledged data | Current |
| [independent-test-health](independent-test-health.md) | An attempt to make the status wrong | Current |
| [review](review.md) | A review of the code around the protocol | Record |
| [design-review](design-review.md) | A review of the design before 0.1.0 | Record |
| [newcomer](newcomer.md) | Following the docs as a first-time user | Record |

## Measurements

| Entry | Decision | Status |
|---|---|---|
| [bench-method](bench-method.md) | How benchmarks measure and check | Current |
| [baseline](baseline.md) | The baseline for speed | Record |
| [roofline](roofline.md) | The limits of one machine | Record |
| [throughput](throughput.md) | Throughput on one machine | Record |
| [tail-latency](tail-latency.md) | Tail latency on many machines | Record |

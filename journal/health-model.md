# The health model

Status: current

## Problem

Release 0.1.0 derived `healthy` from the nodes' reports alone. A report shows that a node reaches the controllers and has its data. It does not show
that anyone reaches the node, that the node accepts data, or that a gateway or a second controller runs. So the status said `healthy` and "writable after 3"
while every save got 507 or 503. The metrics, the recommended alerts and the dashboard each had their own conditions, and the loss of a host fired no alert.
In the other direction, the status named intact files as lost and advised deleting them, and never named a lost file once its holders were removed.

## Design

Every condition is a `control.Finding`. `finishStatus` sorts, counts and bounds the findings, and only then derives the health and the causes.
The metric `cluster_findings` is the counts, the alerts select it by severity, and the dashboard prints the list. A new kind therefore needs no alert of its own.
A test fails if a kind has no row in docs/operations.md.

### Inputs to `healthy`

[tests/health.md](tests/health.md) has the inputs that this table missed, and which were added later.

| Input | Source | Delay | Finding |
|---|---|---|---|
| A node answers | its report | none | `node_down`, `node_slow` |
| Members have every write and fragment | the two rounds of journal/status.md | none | `repair_pending`, `upload_incomplete` |
| Members vote | the map and the reports | none | `no_quorum`, `vacant_slot` |
| A node accepts data | the store's space level, which also refuses the write | up to 1 s | `node_full`, `no_space` |
| An advertised address works | a new connection from one random peer | none | `node_unreachable`, `no_quorum` |
| Two given nodes reach each other | a failed connection in a pool, or the random probe | until one dials the other | `node_unreachable` |
| A gateway reaches the nodes | its pool's failed connections, in its heartbeat | 4 s after a failed request | `node_unreachable`, `no_quorum` |
| A gateway runs | heartbeats | 1 s after an exit, at most 8 s | `gateway_down`, `no_gateway` |
| Certificates are valid | the file that the process serves | 10 s to reload, and a heartbeat | `certificate_invalid`, `certificate_expiring` |
| A controller runs and votes | a request to its peer port | none | `controller_down` |
| The controllers accept changes | etcd's alarms | none | `controller_database_full` |
| Groups are spread | the map | none | `domain_overloaded` |
| Files can be rebuilt | the proof below | after a read, a repair or the scrub finds the damage | `file_lost` |
| Disks can be read | journal entries on the store | | the findings about stores and reads |

Not covered: the path from users to a gateway's S3 port, a gateway's forwarding port (writers then coordinate themselves), a follower's API port,
and refusals that are correct answers (quota, permission, overload). The alert on S3 errors covers some of these.

### Background waits outside membership changes

Each retries with a bounded backoff, so it ends once its cause does. After 15 s without progress, it is a notice with its oldest subject and a count.

| Operation | Waits for | Reported as |
|---|---|---|
| Comparison | 4 peers that answer | `repair_stalled`, and `repair_pending` because the group is unverified |
| Catch-up | a peer with the version | never waits: it ends, and schedules a comparison |
| Announcement | the peer | nothing: the periodic comparison covers it, and the peer is `node_down` |
| Snapshot copy | a member that supplies one | `repair_stalled` |
| Rebuild | 6 fragments, or space | `file_lost` with proof, otherwise `repair_stalled` |
| Listing, admission | the controllers; a quorum | `repair_stalled`; an admission only while the node finishes nothing else |
| Rollback | a quorum | `repair_stalled`, by the age of the tail |
| Audit | 6 members that agree | `repair_stalled` |
| Any repair, and the scrub | `repair resume` | `repair_paused` |
| Scrub | the rebuilds that it caused | ends when they succeed or fail twice; otherwise their findings apply |
| Pruning | all 10 members with the current files; its own commit | `pruning_stalled`, by the time since its last step |
| Expiry of uploads and staged blobs; deletion | a quorum; the controllers | `collection_stalled` |
| Compaction | nothing: a round ends | `compaction_failed` if it ended with an error |
| A write on a full filesystem | free space | `node_down`, because the report includes a sync |

Wrong guess: that "the task has failed for 15 s" finds every stall. A rollback without a quorum yields to the other members' attempts between its own,
which resets its count of failures; the test found that. A prune that cannot commit has the same pattern, since its check of the members succeeds. Both now measure progress.

### Reachability

| Option | Verdict |
|---|---|
| The leader dials each node | The documented firewall rules do not give it that access, and it says nothing about partitions between nodes. |
| Each node dials its own address | Fails behind NAT without hairpinning, and succeeds behind a firewall. |
| Each node probes all peers in each survey | About 30,000 handshakes at 600 nodes. |
| Only failures that pools have seen | An idle cluster with a dead address would be healthy. |
| **One random peer probes each member; after a failure, all of its peers do** | One handshake for each node. The further round also discards a failure that has ended. |

A node counts as lost for its groups only if no peer reaches it. With "any peer fails", a partition between two halves of the nodes would be `unavailable`,
although clients reach both and every save succeeds. A timeout of a probe counts only if nobody reached the node, or if the prober's pool has also failed.

### Proof of a loss

The old rule was "5 slots answered without the fragment, twice". It was wrong in both directions:

- A peer also lacks a blob that a later batch released. The rule requested a catch-up between the passes but did not wait for it, and a throttled copy was often behind.
- A node with an old map asks former members, which have erased the group.
- The incoming node's copy was never asked for.
- A removed node counted as one that might return. With fewer than 6 sources left, nothing was fetched at all.

Now the node asks every member for its version after the fetches. An absence counts if that member answers as a member, and if the node reaches its version and still needs the blob.
A scrub waits for a new pass, because it could otherwise end on a verdict from before a removal.

Repeated drains under writes, with a retention of 1 s and a throttle of 0.01, made release 0.1.0 name an intact file 13 times in 80 s, and this release never.
That load also stopped showing the fault with the new handover of slots alone, so a cluster test of it passed without the proof, and was dropped.
`TestReleasedFileIsNotNamedByAMemberThatLags` forces the same race in virtual time.

### Severities that were a choice

- One gateway or controller down is `degraded`, so that `--wait-healthy` paces a rolling restart. All gateways down is `unavailable`; a cluster without gateways is healthy.
- A domain with more members than necessary is `degraded` above 3 members, and a notice otherwise, since its loss then stops nothing.
  The planner limits the load that it moves for a better spread, so with very uneven domains the finding lasts until nodes are added.
- In a mass outage, the worst failure domain counts as one failure, and every other node as one. "More than 4 domains" would let the loss of 4 of 10 racks start a rebuild
  of 40% of the data. "More than one domain" would let one flapping node suspend the replacement of a lost host.

### Writes that a member coordinates

A node counted only requests from other senders than nodes as load. `Accept.Recovery` does not identify repair's own requests, because the empty batch
that ends a recovery lacks it. An Accept now counts if its last batch has an operation. That includes prunes, which already counted when a gateway coordinated them.

## Measured

On a 32-core VM shared with other work (load average above 150). Both releases ran at the same time, with 40 idle nodes, 1 controller and 120 allocations; 3 runs of 40 surveys each.

| | CPU of all processes, for each node and survey | Median of `ostraka status` | Healthy |
|---|---|---|---|
| 0.1.0 | 2.45, 2.45, 2.67 ms | 63, 64, 62 ms | 120 of 120 |
| With probes | 5.74, 5.65, 5.57 ms | 69, 65, 62 ms | 120 of 120 |

The increase is presumably the probe's TLS handshake, which the two nodes pay for and not the controller. A real cluster of 600 nodes was not measured.
Deriving the status for 600 nodes and 80,000 allocations, with half of the nodes down and the others full, took 17, 18 and 21 ms
(`BenchmarkStatusOfALargeOutage`), and its JSON stays below 32 KiB.
Prometheus loaded the alert rules against a local cluster with 5 nodes down, and fired the expected ones.

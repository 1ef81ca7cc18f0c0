# Metrics, shutdown and the dashboard

Status: superseded in part by [health-model.md](health-model.md), for metrics and alerts

All figures are from a shared 32-core VM with a load average of 50 to 160.

## Metrics and health

The endpoints must cost nothing on 600 idle nodes, almost nothing for each request, and leak no name.

| Option | Verdict |
|---|---|
| On the existing port, behind mutual TLS | Prometheus and each load balancer would need a cluster credential. A starting node does not accept yet, so it could not answer "starting". |
| On the existing port, selected by the first byte | Every client could read them, and the accept path gets a second protocol. |
| **A port of their own, unauthenticated, with constant labels only** | Chosen. There is no default port, because a machine runs many nodes. `dev up` therefore needs 2 ports for each node. |

Only the last was built. Gauges are read during a scrape, and the registry is created by the first one. The data path has one atomic addition for each node request, and one
clock read and histogram update for each node write and S3 request. The update takes 34 to 36 ns (`BenchmarkAddDuration`, 3 runs, one goroutine); the effect on throughput was not measured.
On an idle node of 600, a scrape took 2.3 to 3.0 ms for 12.5 KB, and five of them raised anonymous memory from 6.1 to 7.0 MiB. Resident memory, which counts the shared binary, was 44.5 MiB before them.

The histogram is our own type, not Prometheus's, because heartbeats carry its buckets and `control` is linked into every Go client.

## Shutdown

A gateway already finished its requests in progress. That is not enough: a request that a load balancer has just routed meets a closed port. The gateway now fails
`/readyz`, keeps serving for a delay with `Connection: close`, and only then stops. `SetKeepAlivesEnabled(false)` was rejected because it closes idle connections at once, which races with
a request in transit. Forwarded writes are served until S3 has stopped, and then drained with the frame that idle connections already used.

`TestRollingRestartFailsNoRequest` passed 7 of 7 runs with a delay of 2 s (one with the race detector, two on 2 cores). With a delay of 0, it failed 2 of 3, with "connection refused".
The drain of node connections was not measured by itself. Controllers needed no change: their clients repeat calls.

## Dashboard

| Question | Rejected | Chosen |
|---|---|---|
| Identity | The controller's own, which would need a second check of admin rights and of revocation | An ordinary client with the key that signed in |
| Session | A cookie, which browsers send to every port of 127.0.0.1; Basic authentication, which repeats the secret | A random token in `sessionStorage`, sent in a header, so there is no CSRF either |
| Transport | HTTPS from the cluster's authority, whose Ed25519 certificates name roles and not hosts | HTTP on loopback only, or HTTPS with the operator's certificate |
| Latency | The controller scrapes each process | Bucket rates in the heartbeats that are sent anyway, omitted when idle |
| Status, repair and nodes | Three calls, with two surveys for each viewer | One survey, shared for 2 s |
| Histories | One page of batches, which is empty if its first version is pruned | One call for each version and member, including each member's last version |

With 600 node processes, 1,500 allocations and 600 S3 operations/s, an overview had about 180 KB and took 140 to 1,370 ms in the browser (3 runs, with up to 15 nodes killed and one paused), and a comparison 8 to 630 ms.
Each survey makes every node sync. Its effect on foreground p99 was not measured.

The screenshots showed: one spike flattened the linear latency chart (now logarithmic); the legend's "up" excluded repairing nodes and so contradicted "Nodes up" (now "normal");
and the columns of members that were down collapsed.

## Deployment guide

Its shell blocks were run unchanged on 9 hosts made of network, mount and UTS namespaces. systemd does not run on the test machine, so a script stood in for `systemctl`: it ran
`systemd-analyze verify` (version 252), and then each unit's `ExecStart` with its user, environment file and credential. The units' sandbox and restart settings have therefore never run.

# Finding who causes the load

Status: current

## Problem

Nothing named the allocation, key or machine that made the cluster slow. The counters may cost 2% of a node's CPU.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| When processes count | Only during a measurement. Otherwise a request costs one atomic load | Always, with the busiest flows in each heartbeat. That takes a lock for each request, and adds to the leader's [idle load](controller-load.md). A dashboard could show it without a delay |
| Who groups the flows | Each process, by the requested field | The controller, from rows for each client. A farm of 1,000 light clients would vanish below each node's cut-off |
| How memory is bounded | At 4,096 flows, the less busy half is dropped | A sketch of heavy hitters, which ranks by one measure, and not by requests, bytes and time at once |
| Requests through gateways | The gateway counts them, as 10 each | Only the nodes count. Every S3 user and every busy allocation's writer would then appear as a gateway |
| Where `clients list` comes from | The polls that each client holds at a controller. They carry two quantiles | The nodes' connections, which omit idle clients, and name each client ten times |

## Cost

During a measurement, counting a request takes 0.14 µs without contention (`BenchmarkCountOfARequest`, the best of 30 runs on a busy machine), besides decoding its allocation and one closure.
A request costs a node about 200 µs at full size. The effect on a whole node was not measured.

## Not built

The dashboard shows neither list.

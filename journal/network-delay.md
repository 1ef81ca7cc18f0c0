# Network delay for benchmarks, and counted rounds for tests

Status: current

**Problem.** A round trip takes 0.1 ms on loopback and 3 ms between the studio's machines, so a benchmark on one machine hardly shows a saved round. The benchmark machines' kernel has neither netem nor fq.

| Option | Verdict |
|---|---|
| A timer for each reply in `transport/rpc`, behind a setting | Not built. It cannot measure a released binary or a peer, its timers count as the servers' CPU time, and a production process could get the setting |
| A TCP proxy before each server | Not built. Each server must advertise another address, and TCP sees no delay |
| **A TUN device in a new network namespace, which returns loopback packets later** (`test/netdelay`) | Chosen. The product has no code for it |

Only one direction of a connection is redirected, with the whole delay. Packets keep their virtio header, so they are neither segmented nor checksummed. A queue that holds packets polls each 100 µs, so senders do not pay for waking it.
With 3 ms, 200 round trips took 2.98 ms at least, 3.08 in the median and 3.36 at the 99th percentile. One connection carried 870 MiB/s.

The S3 request is delayed too, so the floor is 6 ms for an open and 9 ms for a forwarded save. That makes every ratio of latencies closer to 1 than with a delay between servers alone.

## Counting rounds in tests

A test must not assert a time, so the delay cannot hold a number of rounds in CI.

| Option | Verdict |
|---|---|
| Virtual time, as in `testing/nodetest` | It runs only the state machines. The rounds that users pay are added above them, by the engine and the mount |
| Logical clocks: a call is one round deeper than the deepest reply before it | Not built. On loopback, a first reply can arrive before the last request of its own round leaves, so the count depends on scheduling |
| Hold replies for a fixed time | Not built. A starved process sends the rest of a round after that time |
| **Lockstep** (`testing/traffic`): hold replies until all have arrived and every goroutine is blocked | Chosen. A dump of all stacks shows the goroutines' states |

The meter counts what a client needs when all members answer equally fast. It turns off spare requests and hedges, so it says nothing about tails, and it sees only a client inside the test's process.

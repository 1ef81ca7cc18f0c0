# Network delay for benchmarks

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

# Wake-ups in an idle process

Status: current

## The problem

On 600 nodes an operation cost 5.5 ms of CPU, against 0.6 ms on 10 busy ones. A node there receives a message every few milliseconds, so nothing is batched, and each message finds the process asleep.
A model at a tenth of the size shows the same on one machine: 60 nodes, 4 gateways, `GOMAXPROCS=2`, 1,000 allocations, the studio mix at 2,000 op/s. The nodes spent 4.7 to 5.2 ms and 75 to 84 context
switches on an operation that sends them 13 messages. Only 13% of their time was in `Node.Handle`. The rest was the kernel, and three habits of the Go runtime:

- **The monitor thread.** Any ordinary system call wakes `sysmon` if it sleeps, and it then polls every 20 µs until the process is idle again: 14% of a node's time, and 6% more for waking it.
- **`go` wakes a thread** if a processor is idle. Each reply after a sync, and each request, started a writer goroutine.
- A new timer wakes a thread too, unless one is already polling.

## Options

| Option | Result |
|---|---|
| `GOMAXPROCS=1`, so that there is no thread to wake | Nodes 4.5 ms and 61 switches. The monitor remains, and a checkpoint would stop all requests. Rejected |
| **Raw system calls on sockets** (`internal/netio`), **and the caller writes a lone message itself** | Studio mix: nodes 4.9 to 3.7 ms and 84 to 57 switches, gateways 1.41 to 1.23 ms. Gets alone: nodes 2.7 to 1.4 ms and 24 to 10.5 switches, for 8 messages. One run each; the two changes were not measured apart |
| Avoiding the read that returns `EAGAIN` after each message | Not built. `RawConn.Read` forgets readiness between calls, and a short read can hide a FIN. All reads together are 4% of a gateway |
| Delaying `Commit` until another message shares its packet | Not built. At 12 messages a second on a connection it would wait 80 ms, and so would readers of that path |

A write on the caller's thread must never wait: it may hold a coordinator's lock, or be the thread that completes a node's syncs. So the socket keeps what the kernel does not take, and a goroutine of that
connection finishes it. This also replaced the hand-over of a shared writer that was about to block. [node-wake-ups.md](node-wake-ups.md) has the sync path.

## When is a message lone?

A busy gateway gains from the opposite: one writer that visits all connections in turn. One cluster of 10 nodes, 128 connections, with the setting switched every second; op/s in three rounds.

| Setting | GET 4 KiB | Studio mix |
|---|---|---|
| The caller writes if its connection had no call for 200 µs | 92,898; 104,854; 84,298 | 31,328; 28,312; 32,760 |
| The caller never writes | 93,490; 96,802; 109,990 | 32,014; 31,656; 32,824 |
| **As the first, but only while that holds for most of the pool's calls** | 100,646; 108,008; 108,158 | 27,636; 33,616; 30,124 |
| Never, and a writer for each 3 connections instead of 12 | 88,664; 92,656; 96,516 | 31,432; 29,832; 31,716 |
| Never, and a writer for each connection | 73,500; 77,674; 80,802 | 28,824; 29,162; 31,978 |
| Never, and a new writer does not yield first | 89,390; 111,528; 113,936 | 34,752; 29,648; 33,402 |

Only a writer for each connection is clearly worse; the rest is near the noise. The chosen rule behaves like the second row under load, and like the first when idle.

## What limits a closed loop on one machine

With 128 connections the studio mix reaches 33,000 to 37,000 op/s on half of the cores, and a get takes 2.8 ms, against 1.1 ms among gets alone. With 512 connections it reaches 55,000.
Settings were switched every second on one cluster; op/s in three rounds.

| Setting | Studio mix | PUT 4 KiB |
|---|---|---|
| Unchanged | 35,394; 35,440; 36,958 | 16,858; 22,148; 24,104 |
| **Wrong guess:** reads wait behind `Accept`s. Reads on connections of their own | 35,822; 36,882; 31,638 | |
| Batches half of the decision time apart, from the second on | 34,666; 36,538; 36,924 | 20,158; 22,652; 20,194 |
| Four times the certificate's delay | 35,382; 28,626; 38,076 | 20,038; 18,710; 20,304 |
| Two spare reads | 36,786; 35,154; 32,636 | |

The wait is in the kernel's run queues: the nodes' threads spent 9 s there for 31 s of running, and the gateway's 4 for 19, although cores were idle. Probably the kernel wakes the
receiver of a loopback message on the sender's core. Keeping the nodes on 20 cores and the gateway on the other 12 (`taskset`, one run of 1 s each) raised the mix from 32,942 to 40,778, PUT from 19,874 to 21,425 and GET
from 97,368 to 107,541, but a lone PUT took 1.46 instead of 1.25 ms, and a lone GET 0.54 instead of 0.44. `ostraka dev up` does not pin processes: it is a trade-off, and one that exists only on loopback.

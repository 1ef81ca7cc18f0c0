# The studio benchmark

Status: current

## The problem

Up to release 0.2.0, every benchmark sent its load through one warm client or a few gateways. A throwaway generator of 30,000 independent clients then [collapsed the cluster](time-at-full-size-0.2.0.md) at a load that gateways had held.
That measurement could not be repeated with a command, and had three weaknesses. Its echoes came from other machines than the load, so "within twice the limit" could be judged only roughly.
It timed listings without checking them. And it could not say in which step a slow request had waited. [docs/studio-benchmark.md](../docs/studio-benchmark.md) describes the replacement; this entry has the reasons.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Checking | The [register checker](bench-method.md#checking) of `ostraka bench`, with one directory for each client. A process reads only what its own clients write | Reads across processes, for which the checker knows only that time does not go back. The price: a client that is alone in its allocation within its process reads its own files, whose content it may have cached. The quorum read is the same |
| Several operations of one client | They overlap, as their arrivals dictate | One at a time: at 0.83 op/s and 20 ms, 1.7% would queue behind their predecessor, and so the generator would set the p99. Drawing another client when one is busy: that moves load away from exactly the slow allocations |
| Steps | A wrapper around the client's transport sees each call and reply. The one addition to the product is the time at which a connection was admitted | A trace in the context: the state machines have no context, and calls are shared by batches. The price: overlapping operations have no steps. In the first run, 99% were traced when healthy, and 74 to 87% in a phase with a p99 of 1 s |
| What a round is | A new kind of request, or a second request to a node after a reply | "Any call after a reply": on loopback, the first reply arrives before the tenth request is sent. Hedges stay in their round |
| Steps of the slowest 1% | Sums for each latency bucket, 4 for each doubling, which merge by addition | A histogram for each step: the p99 of each step does not belong to the same requests, and the parts do not add up |
| The sync and the node's queue | Inside the round. The mean time to durability comes from the nodes' metrics | A duration in each reply, which release 0.2.0 lacks. The [load report](overload-collapse.md) of a reply describes the node, not that request |
| The limit | Echoes from the clients' own process, scheduled like its operations, so they include its stalls | A separate prober. In the first run, on a machine that was 98% busy, the echo's p99 moved between 15 and 422 ms from phase to phase, and the saves' between 50 and 1,262. Their ratio stayed between 2.4 and 3.4 |
| Frames | A get reads a frame that an earlier put of the run wrote | Preloading one for each client takes 100 GB at full size. Drawing a frame's path like any other was tried first: all 21 gets of the first run found no file |
| Preload | Four of a client's five files, the share at which the mix settles | An empty start makes most early reads cheap misses |
| Coordination | None. Each machine derives the fault schedule from the flags, and follows its clock. A generator creates its client's allocation if the generator responsible has not reached it | A coordinator would need a channel for commands, and a barrier between allocations and keys |
| Language | Go, with the process handling of `ostraka dev` | Extending `scripts/headline.sh`: merging histograms and sampling `/proc` do not suit a shell, and its schedule cannot be tested. That script remains for the load through S3 |

Servers outlive the command that starts them, so the set-up, which took 6 minutes on release 0.2.0, serves many runs, and the start time need not be guessed before it.
A node that had exited before its fault makes the run fail, because the fault's restart would otherwise hide the crash.

## The first runs

All ran on one 32-core machine whose cores were 98% busy with other work, with 20 or 30 nodes and 300 or 520 clients, two of them mounts. So they test the instrument, and only their counts describe the product.
No run had a wrong answer or a failed operation. Each went through every kind of fault, except that the first was too short for a gateway's.

| Run | Servers | Clients | Length | Node requests for a read; a write, healthy | Rounds of a typical direct save, healthy; under faults |
|---|---|---|---|---|---|
| 1 | Early version 5 | The same | 50 s | 7.0; 32.5 | 2.1; 2.8 |
| 2, the whole schedule | With pacing | The same | 680 s | 8.3; 32.4 | 2.3; 2.8 |
| 3, one command for each of 15 machines | Release 0.2.0 | With pacing | 110 s | | |
| 4, likewise | Release 0.2.0 | Release 0.2.0, with the generator patched in | 110 s | | |
| 5 | With one round on 7 members | The same | 230 s | 8.4; 29.6 | Disturbed: see below |
| 6, as run 3 | With one round on 7 members | The same | 110 s | | |

Two guesses were wrong:

- **One process can serve the echoes of a local cluster.** In run 2, the echo's p99 was above the open's in 10 of the 12 phases with opens, by up to 2.6 times, which no limit can be. All servers stalled together, and a quorum hides only independent stalls.
  With a process for each storage machine, in run 5, that happened in 3 of 10 phases, by up to 1.4 times. The p99 of 200 echoes is their second slowest, so a small run cannot resolve more.
- **The kernel's `iowait` shows the disk's share.** In run 5, other programs saturated the disk for two minutes, and a write took 222 ms to become durable instead of 2. `iowait` was 0%, because it counts only idle cores. The table now has the kernel's pressure stall time too.

That accident also showed slowness creating work. With those syncs, a typical direct save took 3.6 rounds, and 5.2 under faults. 40% of the saves went through a home, against 6% in run 2, and a read cost 10.7 node requests instead of 8.4.

## What it cannot show

- A save through a home is one step, `write`. The home's own rounds appear only in the nodes' request counts.
- A mount's operations have no steps or request counts. They are in the nodes' totals.
- "Sending" is system time and interrupts, so it includes the system calls on files. On one machine, all roles share `/proc/stat`, and only the cores of each kind of process are meaningful.
- Against servers of release 0.2.0, the clients are still today's. For run 4, `internal/tools`, `cmd/ostraka/bench*.go`, `Engine.WrapTransports` and `Pool.GetAdmissionTime` were applied to that release.
- Up to 2 s of a killed node's counters are lost.
- Writers that crash in mid-write are not part of the schedule. `test/crashwriter` can run beside it.

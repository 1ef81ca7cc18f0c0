# The cost of a lone request

## The problem

The studio's clients are mostly idle, so nearly each request arrives alone on its connection. A read cost the nodes 3 ms of CPU and 53 context switches, of which the handlers were a quarter.

Half of it was one timer. A connection set a timer of 100 ms for each handler, to send a notice if that handler was slow. Setting a timer of the Go runtime wakes the thread in the network poller, and its expiry later wakes the process, and the runtime's monitor thread, for nothing.

## Options

| Option | Verdict |
|---|---|
| Stop the timer after the handler | Not built. The poller has already been woken, and keeps the earlier deadline |
| One ticker for each server, while it has had a recent request | Not built. It wakes a lightly loaded node 10 times a second, which is a third of the wake-ups that it saves at 30 requests a second |
| No timer for small requests | Not built. A small read can wait for a replica's lock for seconds, and its client would then replace the connection |
| One `timerfd` for each server, set and stopped by raw system calls | Chosen. The runtime does not know of it, so a handler that ends in time wakes nothing. A busy server leaves it set |

## Results

Ten nodes served 50 operations a second from 300 clients. The figures sum the nodes, less their idle cost, in one run each on a machine with a load average of 250.

| For each | Context switches | `epoll_pwait` | `futex` | `nanosleep` | CPU, ms |
|---|---|---|---|---|---|
| Read, release 0.2.0 | 84 | 31 | 22 | 31 | 2.7 |
| Read | 27 | 12 | 7 | 4 | 2.4 |
| Save, release 0.2.0 | 134 | 161 | 45 | 15 | 5.7 |
| Save | 96 | 113 | 24 | 15 | 5.5 |

The wake-ups are gone, but this run does not show the expected halving of a read's CPU time. Its profile is flat: 35% in the handler, most of it in lookups with cold processor caches, 19% in the kernel's context switch, 15% in the runtime's monitor thread and 11% in sending the reply.

With one round on 7 and idle ballots, a later run at a load average of 290 had 19 switches and 1.8 ms for a read, and 74 and 4.1 ms for a save. The targets are 1.2 and 3 ms.

# Watches by long polls

Status: current

## The problem

Each watcher read the log from a quorum every 10 to 250 ms. A thousand idle ones would send 24,000 requests a second to ten nodes.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Each watcher parks a read at a member | A commit would evaluate 1,000 queries under the replica's lock |
| A stream from the server | The transport has only calls, and a stream needs its own flow control |
| The home publishes its decisions | The home changes, and Go clients coordinate by themselves |
| **A gateway, or else a member, follows two members, and serves long polls from a buffer** | Chosen |

A committed batch is never undone, so one member's answer suffices. After 2 s without one, the server reads a quorum, which also finds a batch whose coordinator crashed before its `Commit`.
A watcher whose poll fails, or which is behind the buffer, reads a quorum itself. Polls avoid the foreground connections, which are pinged every few milliseconds while a call is pending.

## Measurements

`BenchmarkWatchers` in `test/historyscale`: 1,000 clients, three gateways and ten nodes on 32 shared cores. Ranges are over three runs, in ms, and each watcher got each event.

| Saves a second; load average | Save alone: median; p99 | Watched | From acknowledgement to event |
|---|---|---|---|
| 50; 20 to 40 | 2.0-13; 87-97 | 1.9-2.7; 30-159 | 1.9-3.3; 7-13 |
| 500; 20 to 40 | 1.3-1.5; 5-9 | 4.6-9.9; 27-290 | 4.8-5.5; 20-32 |
| 50; about 120 | 2.1-5.9; 5-65 | 3.8-13; 17-154 | 5.1-10; 25-212 |

In the first two rows the watchers shared the writer's process, which may delay its saves. At 50 saves a second the noise exceeds the targets, of 1.2x for saves and 3x for events. At 500 both are missed.
Each event costs each watcher a round trip of 67 to 130 µs of CPU, so 500 a second would need 33 to 65 cores without batching. That is an estimate; no profile was taken.
Members serve only two polls for each gateway, so gateways and watchers on other machines should not slow saves.

### On separate cores

With `-isolate` on an otherwise idle machine, the watchers had 16 cores, the three gateways 8, and the nodes with the writer 8. Three runs, in ms:

| Saves a second | Save alone: median; p99 | Watched | From acknowledgement to event |
|---|---|---|---|
| 50 | 2.4-2.7; 82.8, 4.7, 3.3 | 2.7; 5.5, 4.5, 4.3 | 4.8-4.9; 29.7, 21.3, 14.9 |
| 500 | 1.7-1.8; 4.5, 4.2, 4.5 | 1.9-2.0; 6.9, 6.1, 7.6 | 8.6-9.3; 57.1, 57.1, 52.2 |

So the median save slows by at most 1.13x, not 3 to 7 times: that was the shared CPU. The 82.8 ms are the first saves of a new cluster.
The events miss their target. The floor is the fan-out: a thousand replies and new polls, at 35 to 65 µs on the gateways' side, take 4 to 8 ms of their 8 cores for each event, which is already a save's p99.
At 500 saves a second the gateways cannot keep up with single events, and each reply carries several. No profile was taken, so the tail above that floor is not explained. More gateways divide the floor.

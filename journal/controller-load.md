# The controllers at full size

Status: current

## Problem

In [a run with 30,000 clients on 600 nodes](time-at-full-size-with-separate-gateways.md), creating 30,000 keys took 50 s, against a target of 20. While nothing changed, the leader used 1.2 cores and sent 11.5 MB/s,
and each follower 0.57 cores and 2.9 MB/s. The leader's target is 0.3 cores. While all clients logged in, it used 3.4 cores, and each follower 0.9.

## Causes and changes

The causes come from the code, and from CPU profiles of `test/controlload` on a busy machine. Its flag `-profile-directory` writes those.

| Cause | Change | Count |
|---|---|---|
| Nodes and gateways prefer the leader for their heartbeats, so it served all their lookups of keys and all shards | From the fourth lookup in a second, a process asks a controller of its own choice. After a failure or 300 ms it returns to the leader for 10 s | Two thirds of a burst leave the leader |
| A round for a creation needs 203 nodes, and asked 600. Each then sent a heartbeat, a fetch and a report | It asks the same 253 each time, and all only if too few answer. Those requests are also released four times as fast | 759 requests for a round, instead of 1,800 |
| Each delta for a node had the whole disk record of every peer | The heartbeat has a digest of those without their positions, and the reply then has only the positions | One number for a peer, instead of an object of about 100 bytes |
| Each poll of a client began with a linearizable read | A poll of a valid key needs none, because it returns each later change anyway | 1,000 fewer each second |
| With a limit of 20,000 descriptors, a controller held 7,500 polls. Its other 2,500 clients made a new connection every 22 s | The port gets three quarters of the limit less 1,024 | 10,976 polls |
| A change of a gateway answered all polls at once | They are answered within 2 s at this size, so a restart's changes can share a delta. A removal is not delayed | |

## Results

`test/controlload` with its defaults, on one idle VM with 32 cores and a limit of 20,000 descriptors: commit d611ef0f, and then 6bf1cc8e. Each figure is from one run, with profiling on. No call failed.
The changes were not timed one by one, and have not run on many machines. There, keys took 2.8 times as long as here before the changes.

| Phase | Before | After | Target |
|---|---|---|---|
| Creating 80,000 allocations | 22.7 s | 11.8 s | |
| Creating 30,000 keys; the p99 of a call | 18.1 s; 293 ms | 12.2 s; 430 ms | 20 s |
| 30,000 logins in 30 s: cores of the busiest controller; of all; p99 | 5.4; 8.7; 43 ms | 2.9; 8.0; 41 ms | |
| The studio's load, without any change: cores of the busiest; of all; bytes written | 1.34; 2.75; 5.1 MiB/s | 0.73; 1.35; 2.2 MiB/s | 0.3 cores |
| Clients without a load, 40 s after a restart: the same | 1.25; 2.99; 2.8 MiB/s | 0.54; 1.55; 0.8 MiB/s | 0.3 cores |
| Neither clients nor a load: the same | 0.17; 0.24; 1.3 MiB/s | 0.17; 0.24; 0.2 MiB/s | |
| After a restart of all controllers, the status shows all nodes | 4.5 s | 4.9 s | 5 s |

- Raft's streams took a quarter of each follower's CPU under the load, and are no longer among the first entries of its profile. So the polls' linearizable reads were the largest single cause.
- A wrong guess: the disk records were most of an idle leader's bytes, and none of its measurable CPU.
- The leader still uses 6 of 9.6 cores while keys are created. Heartbeats and reports are its alone, and rounds are now more frequent.
- The restart gained nothing. Its first 2.4 to 2.9 s pass before any controller answers, while they decode their records and elect a leader.

## What stands in the way

**The leader misses its target of 0.3 cores.** In its profile under the load, about 40% is HTTP/2, which includes most of the 17% of system calls, and 21% is the scheduler. No function of the controller has over 8%.
So the cost is the number of requests: each second, 1,200 reports of positions, 200 heartbeats, and 333 polls for each controller, each on a connection that was idle.

- Longer polls would need a longer history in etcd, or each client would clear its caches after a restart.
- One stream for each node could carry its heartbeats and positions without a request for each.

## Rejected

- **Not waking clients for a gateway.** They rank homes by which gateways are up, so views that differ for 30 s would make homes compete.
- **Followers for every lookup.** A lone one would then pay for a new connection and for a read through the leader.
- **A hedge to the leader beside each slow lookup.** Slow controllers would get twice the requests.
- **Rarer reports of the disks' positions.** They are 1,200 requests and 1,200 records in etcd each second, but their delay is the part of an old disk that goes unnoticed.

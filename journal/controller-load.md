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

## Rejected

- **Not waking clients for a gateway.** They rank homes by which gateways are up, so views that differ for 30 s would make homes compete.
- **Followers for every lookup.** A lone one would then pay for a new connection and for a read through the leader.
- **A hedge to the leader beside each slow lookup.** Slow controllers would get twice the requests.
- **Rarer reports of the disks' positions.** They are 1,200 requests and 1,200 records in etcd each second, but their delay is the part of an old disk that goes unnoticed.

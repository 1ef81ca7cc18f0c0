# Partial maps, and restarts of the controllers

Status: current

## Problem

With 30,000 clients on 600 nodes, a fifth of the clients failed when all started within 30 s, and the status took 64 s after a restart of the controllers. Three causes:

- Each client downloaded the whole map, and every change woke every poll.
- A controller's change log began at its start. So a restart resent that map to everyone, and cleared every cached key on every node.
- Each failed client tried all controllers at once, and again every second.

## Method

`test/controlload` runs real controllers beside 600 nodes, 35 gateways and the clients, which run only their connection to the controllers. It has 80,000 allocations and 30,000 keys.
A login ends when the client has its group, and all ten members have its key. During the restart, the nodes check 25,000 grants a second, and report their positions.
One idle VM with 32 cores ran everything, so the clients' handshakes competed with the controllers for its cores. A limit of 20,000 descriptors held three controllers to 25,000 clients, which started in 25 s. Each figure is from one run.

## Options

| Question | Options | Choice |
|---|---|---|
| What a client subscribes to | The groups of its grants; the groups that it has used, as commit 656c6375 did; the allocations that it has used | Allocations. A farm's key has thousands of grants. With groups, the first open of a spread file needs the controllers, which breaks the promise for their outage. The controller adds an allocation's data groups |
| Where the subscription lives | In the controller; in each request | In the request, so any controller can answer. The limit of 4 KiB for a user's request holds 48 allocations; above that, a client takes the whole map |
| A controller of release 0.2.0 | Wait for cluster version 5; detect it | Detect it: its answer lacks a flag, and the client then takes the whole map. A recovering controller can have a lower version, so the version alone would not do |
| The change log after a start | Store it; rebuild it from each record's last revision, as that commit did; replay etcd's history | Replay. etcd keeps one to two minutes, and a poll lasts 30 s. The result is the log of a controller that never stopped, with its deletions, and needs no new field and no special case in the deltas |
| TLS tickets | Go's random keys; derived keys | Derived, from a node's private key and from the authority's, because a restart is when all clients reconnect |

A node's submission of its records, which follows every start of the controllers, asked for a full map, and that cleared its keys too. A running node now keeps them if the log covers its position.
A real recovery still clears all keys. A gateway then reloads those that it had restored from the nodes with one scan. Before, it looked up each, and every 133 lookups started a scan, which was the idle leader's 3.3 cores.
`TestGatewayReloadsRestoredKeysWithOneScan` holds that count.

A client now needs a request for the group of an allocation that it has just created. That request can outlast a recovery which hears the members without the name, so the client looks the name up again after it.

## Results

| Version | Clients | Login: failures, p99 | Controllers' CPU and bytes for a login | Status after a restart | Grant checks during it |
|---|---|---|---|---|---|
| Release 0.2.0, 6,000 keys, busy machine | 3,000 in 3 s | 1,879 failed, 21 s | 9.1 ms, 430 KiB | 23.7 s | 1.1% failed; median 6.1 s |
| Partial maps, replay and resumption; the same run | 3,000 in 3 s | 0, 107 ms | 8.6 ms, 13 KiB | 4.2 s | None failed |
| The same, at full size | 25,000 in 25 s | 0, 74 ms | 10.5 ms, 16 KiB | 6.3 s | None failed |
| Also cheaper linearizable reads, no poll before the first use, and idle connections closed | 25,000 in 25 s | 0, 70 ms | 9.3 ms, 16 KiB | 17.5 s (see below) | All from the caches |
| The same, with five controllers | 30,000 in 30 s | 0, 52 ms | 10.8 ms, 18 KiB | 20.1 s | All from the caches |

The later changes to the reconnect period and for [the descriptors](#more-clients-than-descriptors) have not run at full size, so the target of 5 s for the status is not shown to be met.
By count, `TestClientsPollRarelyWhileTheControllersAreDown` holds a client below 4 attempts in an outage of 20 s, and below 13 if it was told no period.

The machine's load differed between the first two rows. The idle leader uses 0.17 cores without clients, and 0.3 with a fifth of 30,000.
`TestLoginBytesDoNotGrowWithTheCluster` holds the size of a login's maps, and `TestProcessesKeepTheirMapsAndKeysAcrossARestart` that nothing is fetched again.

## More clients than descriptors

On 600 nodes with a limit of 20,000 descriptors, the last 571 of 30,000 clients could not log in: the polls of the others filled all three controllers. A node that reconnected would have been locked out too.
Evicting a poll would only make its client reconnect. A controller now holds polls on three quarters of its connections. It answers a further one at once, and that client disconnects for 15 to 30 s.

## What failed

- **A reconnect period by the number of polls alone.** The first clients were told a period near zero, and kept it for 30 s. They tried all three controllers, kept a connection to each, and so probably filled the controllers' 10,000 connections: full handshakes still went on after 40 s.
- **Closing those idle connections.** The same clients then made a new handshake for each attempt. Handshakes took 37% of the controllers' CPU, and the status 17.5 s. The period now also follows the number of keys, and grows fourfold with each failure.
- **Looking a new name up again after every creation.** A gateway could then no longer confirm an existing bucket while the controllers were down.

## What stands in the way

- A login costs about 14 requests, of which ten are the members' lookups of the key. Those all went to the leader, which used 5.5 cores at 1,000 logins a second. Most of that is HTTP/2, system calls and the scheduler; TLS is 8%.
  [Followers now serve them too](controller-load.md). A client could instead show the members a record that the controllers have signed.
- A change of a gateway still wakes every client, and an admin key's poll gets the ID of every changed key.
- A real recovery clears all keys, and each node then looks up those that it uses, one by one.

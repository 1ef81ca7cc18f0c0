# Partial maps, and creations in a large cluster

Status: current

## Problem

Each client held the whole map. A controller's change log began at its start, so a restart resent that map to everyone, and cleared every cached key.
Every commit and every round of reports woke every poll. Each new group took reports from a quarter of the nodes, and each creation scanned all heartbeats.

## Maps

| Question | Options | Choice |
|---|---|---|
| Which groups a client gets | Those of its grants; those that it uses | Those that it uses, because a render farm's key has thousands of grants. The first use costs one more request, and so needs the controllers, also for a data group |
| Where the subscription lives | In the controller; in each request | In the request, so any controller can answer. Above 256 groups, the client takes the whole map |
| The log after a start | Store it; compare digests; rebuild it | Rebuild it by applying the records in the order of etcd's revisions. That misses deletions, so the header has the serial of the last one, and a client from before it revalidates its names |

The extra request widened an old race, which the test of a restore then hit. A recovery heard the members between a creation and its naming, and denied the acknowledged name.
A creation now asks the controllers once more after the members have the name.

## Creations

`BenchmarkCreations`: CPU time of three real controllers, in ms for each creation, with emulated nodes that run only the nodes' client of the controllers. One run each, on a busy machine. No outcome was unknown.

| Version | First 1,000, each with a new group: 600 / 2,000 nodes | Last 75,000 | Mean of 80,000 | Its ratio |
|---|---|---|---|---|
| Before | 12.0 / 25.9 | 0.59 / 1.24 | 0.81 / 3.63 | 4.5 |
| Polls by topic, no scans, and batches of one group for each 40 nodes | 13.7 / 9.9 | 0.43 / 0.48 | 0.68 / 1.29 | 1.9 |
| **One for each 5 nodes** | 3.2 / 4.5 | 0.43 / 0.42 | 0.48 / 0.61 | 1.3 |

The parts of the second row were not measured separately. The quorum of a new group must grow with the cluster, so only a batch that grows too keeps its cost constant.
Reserving IDs instead would not do: an image from between the reservation and the group contradicts no node. Forming a group still scans the nodes.

## A restart beside many clients

`BenchmarkControllerRestart`, with everything on one 32-core machine, and one run of each row. The controllers restart after the second window of 10 s. Thirty clients share a key.
The bytes are all that the controllers wrote after their start. A limit of 20,000 descriptors required five controllers for 30,000 clients.

| Go clients, mounts, nodes, op/s | Reconnections within | KiB for each client | p99 in each window, ms | Failures |
|---|---|---|---|---|
| 3,000, 20, 20, 150; busy machine | 2 s | 8.8 | 5, 135, 10, 7, 8, 8 | 0 |
| 30,000, 0, 200, 1,500 | 12 s | 9.6 | 60, 57, 9,341, 30,118, 25,383, 18,026 | 2,790 |
| 30,000, 0, 60, 600; busy machine | 60 s (chosen) | 5.1 | 7, 3, 6, 27, 5, 24,285, 16,449, 6,472, 5, 5 | 0 |
| 30,000, 20, 60, 600; idle machine | 60 s | 6.8 | 7.0, 7.1, 9.0, 7.2, 7.9, 7.8, 7.4, 7.4, 6.8, 6.8 | 0 |

The target for bytes is met, and that for the p99 only on the idle machine. In the second row, the load average reached 244, and the controllers alone used 207 s of CPU.
The stall in the third is unexplained. In a repetition, the whole machine stopped for 232 s while the clients were being opened, before any restart, so it may be that machine's.
The idle machine had no stall. That run alone took 32 GB, 735,000 sockets and 16 cores on average, at a load average of up to 27, and the kernel counted no dropped packet or connection.
So a shortage of memory or cores beside other work is the probable cause, but it was not reproduced.

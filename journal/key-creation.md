# Creating many keys

Status: current

## Problem

Creating 30,000 keys on 600 nodes took 170 s, and 320 s in a later run. Every node stores every key, in [1,024 sealed shards](control-changes-on-nodes.md).
A hash of its ID selected a key's shard, so 140 concurrent keys changed about 130 shards, and each node downloaded those whole. Each creation also waited for all running nodes.

The least traffic of that design is one compressed record of about 170 bytes for each key and node: 100 KiB for a key, and 3 GB in all.

## Options

| Option | Verdict |
|---|---|
| A call that creates thousands of keys | Each call changes every shard, so its round moves up to 3 GB and times out. Callers that create one key gain nothing |
| Sealed segments with the changes, beside the shards | A second stored format, and its compaction moves all shards again |
| Clients draw IDs whose hashes select neighbouring shards | No new field, but clients cannot agree on how full a shard is |
| **The controllers give 32 consecutive keys one shard** | One field in the record. Nodes treat shards as opaque, so they do not change. It needs cluster version 5, because an earlier controller would drop the field |

A round for a creation now ends with `CountRequiredRecorders`, 203 of 600 nodes, and not before 100 have answered. The condition for the acknowledgment is the same as before; the other nodes get the key with their next heartbeat, within 3 s.
A revocation and a change of grants still wait for every running node.

## Results

`test/controlload`, as in [client-maps.md](client-maps.md#method), with 280 concurrent callers. One run of each row.

| Version | Keys | Time | Controllers' CPU for a key | Bytes written for a key | Median call |
|---|---|---|---|---|---|
| Release 0.2.0, on a busy machine | The first 6,000 | 11.4 s | 12.4 ms | 548 KiB, which grows with the keys | 504 ms |
| Consecutive shards, and the early end | 30,000 | 22.9 s | 6.5 ms | 111 KiB | 211 ms |
| Also one fetch for each delta, a pause between rounds, and cheaper linearizable reads | 30,000 | 19.2 s | 4.1 ms | 102 KiB | 145 ms |

The changes within a row were not measured separately. By count, `TestNodesDownloadEachNewKeyAboutOnce` gives under 1.1 downloaded records for each key and node, against over 10 with hashed shards.

- **One fetch for each delta.** A fetch returns shards that are later than the delta, so their digest differed again, and the node fetched twice in each round.
- **The pause.** Callers that create one key after another formed two sets, and each waited for the other's round. A pause of a third of a round joins them. A lone caller has none.

The pause did not halve the time, as the count of rounds suggested. It also applies to the creation of allocations: 80,000 with 1,000 callers took 22.3 s instead of 18.1 s, with 1.19 instead of 1.38 ms of CPU for each.

## What stands in the way

The bytes are at the limit of storing every key on every node. The leader sends all of them, with 5.4 cores, so a link of 1 Gbit/s alone needs 24 s.
[The followers now serve shards too](controller-load.md), and a paused one delays a round by 300 ms. The time also follows the callers' concurrency: a single caller creates about 10 keys a second at this size, by the duration of a round.

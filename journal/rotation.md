# A blob's ID rotates its shards over the slots

Status: current

## Problem

Slots 0 to 5 held the data of every file. So four disks of a group served no content, and a scan of headers took 99% of its bytes from one node.
A cold frame of 8 MiB takes 90 ms of disk time, so by arithmetic six disks serve 2.8 streams of one allocation, and ten serve 4.6.

## Options

| Option | Verdict |
|---|---|
| Each reader takes any six members (commit 656c6375) | No new format, and existing files gain. But it decoded 2.4 of 6 shards on average, which was 12% of a gateway's CPU time, and headers stay on one member. Readers of one file would also fill the caches of all ten members |
| Rotate by stripe | Not built. One frame would cost ten seeks, and each [run](disk-runs.md) would include parity |
| A field of the blob's record | Not built. A member verifies and rebuilds fragments by their address alone, so the field would enter every key and message |
| **Unused bits of the blob's ID** | Chosen. Each release so far left them 0, so an existing blob has no rotation. Only `base/erasure` and the choice of sources know of it. An encoded ID grows by a byte |

A reader slices data shards without the stripe checksum. A client of release 0.2.0 would therefore have returned the wrong shards without an error, if it read a rotated blob from members that had not yet learned of version 5.
So the fragment checksum binds the shard's index instead of the slot. That is the same value without a rotation, and with one the old client rejects each fragment.

In a scan of 60 headers, the busiest node then sent 15 to 18% of the bytes in three runs.
Inline blobs are not rotated, because their fragments travel with the quorum read. The simulator rotates once its cluster version is 5.

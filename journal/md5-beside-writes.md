# A mount computes MD5 beside its writes

Status: current

A file that is written in order has its MD5 as the ETag, and each `write` hashed its bytes before it returned. So the hash, at about 650 MiB/s, and the rest of the write took turns.

| Option | Verdict |
|---|---|
| Hash the spool later | Not built. A program may overwrite those bytes meanwhile, and a large file's spool is freed after its upload |
| Set the ETag by a second change, after the save | Not built. The ETag would change under a reader, and a crash would leave none |
| **Hash copies on other goroutines, in order** | Chosen. All drafts share 16 MiB for that. A save waits for the hash only after its upload |

An idle 32-core machine, 10 nodes on loopback, three alternating runs of `scripts/bench-mount.sh -workloads frames,streams`. The other differences between the builds concern reads, and the order of shards.

| | Before | After |
|---|---|---|
| One stream of 512 MiB, MiB/s | 411, 417, 418 | 532, 556, 561 |
| Frames of 8 MiB with `fsync`, each second | 30, 32, 32 | 42, 43, 47 |

One stream is now bound by MD5 on one core, which cannot be divided. The disk would take about 1,100 MiB/s of content, so 90% of that needs a file without an MD5.
`ostraka mount --skip-md5` writes such files, as the Go client's `SkipMD5` does. It is off by default, because `rclone --checksum` then compares only sizes. Its rate has not been timed on an idle machine.

# Pinned views, and a content cache that outlasts the process

## Problem

The start of one render task, a Python import and a library search, made 2,800 quorum reads on a mount of release 0.2.0, and about 1,200 on a mounted snapshot when warm.
Nine such starts a second equal the studio's whole peak. A snapshot cannot change, but it ran through the code for current files: no absent name was kept, each listing was read again, and the kernel cached nothing for more than a second.
The content cache ended with the process, so each task downloaded its libraries again.

## Design

Package `mount/pinned` is a second, read-only FUSE file system. A mount of a version is that file system alone. For `.snapshots`, a router sends it the requests whose node IDs are its own, so the code for current files has no branch for snapshots left.

| Question | Chosen | Rejected, by reasoning unless it has a figure |
|---|---|---|
| Metadata | One listing without a delimiter, of up to 1,000 entries, fills every directory that it covers. A larger directory takes a second read, of 4,000 entries. Later names are read singly | One listing for each directory: 43 rounds for the library search instead of 3. The whole tree: no bound on the first lookup |
| Memory | 64 MiB of pages, by recent use. Beyond 262,144 nodes, the kernel is asked to forget a quarter | Waiting for the kernel, which forgets only when the machine's memory is short |
| Opens | The kernel is told that there are none (`ENOSYS`), and checks the modes itself. With `--allow-other` and in `.snapshots`, opens remain, because that switch is for the whole mount | |
| Revocation | A lease of one minute on everything that the kernel caches. The first request after it makes one read | Unlimited timeouts with a timer: 500 reads a second from 30,000 idle mounts, and an invalidation of each name |
| An outage at a renewal | The lease is renewed, because the data is right | Waiting would stop jobs that need nothing from the nodes |
| The key of a small file | A hash of its listed entry, which has its path, version, time and digests | Its blob ID: a listing has no extents, so a restarted process would take one round for each file to learn that it has the content |
| The key of a large file | Cluster, allocation, blob and offset. Its extents are read once by each process | Keeping the extents on the disk: a blob may be relocated |

## The name of a snapshot

`.snapshots/NAME` is the one mutable step of such a path. Release 0.2.0 reads it for each path, because [a reused name once gave the earlier content](bugs/mount-reused-snapshot-name.md). That is 1,500 rounds for a library search.
A cache of one second alone would bring that bug back for a script that replaces a snapshot and reads it. So the first 16 lookups are exact, and only a name that stays busy is cached for a second.
A busy name can therefore show a deleted snapshot for one more second. No design avoids both that and the rounds, short of leases on the nodes.

## The disk cache

Each block is one file, named by the hash of its key, with a checksum. Nothing is synced or locked, so a killed writer or a power loss leaves at worst a file that its first reader deletes.
Processes share the limit through a file to which each appends one byte for every 4 KiB. The one that sees it exceed the limit lists the directory, and deletes the least recently used eighth.
The earlier cache, slots in one unlinked file, was cheaper for each block, but its index was in one process's memory. A shared index would need a lock, which a paused mount could hold.

## Results

The program is `import pip._internal.commands.install`, with 347 files and 21 search directories, followed by `curl --version` with 20 directories in `LD_LIBRARY_PATH`. Tests hold such counts.

| Both programs | Quorum reads | Requests from the kernel |
|---|---|---|
| Cold, without the prefetch below | 356 | 1,765 |
| Warm | 0 | 0 |
| After a restart with the same cache directory | 10 | 1,765 |
| Warm, through `.snapshots` | 1 a second | 400 to 760, for opens and closes |

The cold import still took one round for each file. So the second read of a small file with one extension now fetches up to 32 neighbors: in any order in a directory of up to 128 entries, and otherwise only in the order of the listing.
A round trip of 20 ms makes the rounds visible on a busy machine. All three mounted one snapshot of a cluster of release 0.2.0, alternately:

| Cold import at 20 ms | Two runs, s | Quorum reads |
|---|---|---|
| Release 0.2.0 | 32.5; 31.0 | |
| Pinned view | 9.8; 9.5 | 356 |
| With the prefetch | 4.0; 3.9 | 428 |

These times have a round trip of 2 ms, on 32 shared cores with a load average of 100 to 170. Warm figures of the new code are medians of 15 alternating runs. The others come from `scripts/bench-farm.sh`, and three more cold runs.

| Milliseconds | Local disk | `--at-snapshot`: 0.2.0 | Now | `.snapshots`: 0.2.0 | Now |
|---|---|---|---|---|---|
| Warm import | 505 | 1,560 to 1,690 | 581 (1.15x) | 17,700 to 20,300 | 644 (1.27x) |
| Warm library search | 15.5 | 3,700 | 16.6 (1.07x) | 7,200 to 7,500 | 15.6 (1.01x) |
| Cold import | | 5,700 | 1,000 to 1,150 | 23,600 | 1,090 |
| Cold library search | | 3,600 | 28 to 65 | 8,000 | 73 |

Single warm runs varied by a factor of 2 to 4, on the local disk too. Two earlier runs, at load averages of 180 to 550, had cold imports of 2,020 and 2,260 ms, and warm ones of 880 to 3,430.

With the bound on nodes lowered to 4,096, `find -size` in a directory of 60,000 files made 55,264 reads instead of 18: each evicted name beyond the first page was read singly, although its page was cached. A lookup now uses that page.

## What stands in the way

- No time here is from an idle machine. `bin/netdelay -round-trip 2ms scripts/bench-farm.sh` repeats them.
- Through `.snapshots`, each open and close is still a request, which leaves the warm import just within 1.3 times the local disk.
- A listing has no content, so the cold floor is about two rounds for each directory, and one read for each file. A read of several files would need a new query.
- Each process lists again after its start. Pages could be kept on the disk too, but only for jobs that use the same version.

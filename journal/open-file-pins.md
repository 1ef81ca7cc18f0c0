# Pins for open files

## Problem

A file that was open on a mount became unreadable once it was replaced and the retention had passed. A save of changed ranges then failed without a conflict copy, because the unchanged ranges were gone.
An ordinary open must still cost one quorum read, and a key that may only read needs the same protection.

## Options

| Option | Verdict |
|---|---|
| A hidden snapshot that a lease owns, after half of the retention | It needs a write grant, puts each renewal into the log, and keeps every file of that version. With a retention of 0 it comes too late |
| Members hold the horizon at the oldest open version | One `tail -f` of a rotated log would stop all pruning of its allocation |
| Each lookup leaves a pin on its file at the members that answer | A map entry for every open, and a member that is behind pins the wrong file |
| Pins of single files in the members' memory, which the prune names | Chosen. A pinned file becomes a kept file, so repair, scrubbing and release need nothing new |

A lookup only sets one bit, which raises the allocation's retention to at least 10 s. The mount scans its handles every 1.25 s, and pins what two scans have found.
So an open below 1.25 s sends nothing, and a mount with long opens sends 10 small messages a minute. For 30,000 such mounts on 600 nodes that is 8 messages a second for each node.

Pins go to 7 members, and a prune needs the reports of 4, so the two sets intersect. Two kinds of report do not count:

- A member that is behind the new horizon takes the file for a current one, and omits it.
- A restart loses the pins. A member stores one key while it has any, and after a restart with that key reports for 2 minutes that it may lack some.
  Without the key, every restart would have delayed the pruning of all allocations.

## Limits

A mount that is paused or cut off for 10 minutes, or for the 10 s after an open with a retention of 0, gets `ESTALE` as before. It never reads wrong bytes, because blobs are immutable.
A member takes 8 MiB of pins for an allocation, and 128 MiB in all. If one version replaces over 3,072 open files, pruning waits until some are closed, and the status says so.

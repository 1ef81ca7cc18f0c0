# Rebuilds on hard disks

Status: adopted

## Problem

A rebuild reads six bytes for each that it restores, so ten disks restore at most 29 MB for each second of disk time. Release 0.2.0 restored 4.2: under load a step fetched one fragment,
and an idle node delegated its steps in parts of 256 KiB. Each cost six seeks. A rack would have taken 5 to 9 days, and nothing made the rate depend on how much redundancy was left.

## Decisions

| Question | Adopted | Rejected |
|---|---|---|
| The size of a step | 4 MiB from each source, which is one operation of its [queue](device-queue.md), and 7.5 MiB while idle. Fragments that stay on flash keep the small limits | Large steps for all, which would bring 24 MiB at once to nodes that gain nothing from it |
| Who has hard disks | A target with a bulk device assumes that its sources have one | A hint in each reply, as in commit 656c6375, which needs a lifetime and a first small step. The price: a node on flash rebuilds from hard disks at the old rate |
| Storing a run | Writes of 512 KiB, each after the sync of the last | One write of 4 MiB, for which every small save on the node would wait |
| Steps in flight under load | One full run. A short one counts as the 1.6 MB that its seek could have read | The idle budget. When a rack is lost, every node is a target, so a source would have 18 runs waiting instead of 6 |
| A busy source | Makes the request wait, for up to 8 s, and outside the repair workers | The timeout of 1 s, after which the target asked another source while the first still read: slowness would create work |
| Delegation | None for a run | Delegating whole runs, which saves the target's link, but not the disks |

## Deadlines

The deadlines are 24 hours with nine members, and about a quarter of that for each further loss. The first is the aim for a rack. Each further loss multiplies the risk for the allocation, and affects far fewer of them.
Every 2 s, a target sums the rates that its rebuilds need. That is the floor of its throttle, and gives the share of disk time that its requests ask for.
A source gives repair the highest share of the last 10 s, within 10% and 50%.

The highest, and not the sum: after the loss of a rack, each node fetches about as much as it serves, so one target's need is each source's. The 780 GB of each node then ask for 38%.
Commit 656c6375 scanned the missing blobs for their size. The estimate from the allocation's mean needs no read, and is too low only if a few large files are missing among many small ones.

The stored list of missing blobs is the cursor of a rebuild, so a restart repeats no stored work. It does restart the deadline.

## What stands in the way

A step follows the order of blob IDs within one allocation, so its rate depends on [where those are on the disks](rebuild-locality.md).

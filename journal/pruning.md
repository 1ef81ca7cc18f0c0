# Pruning without all ten members

## Problem

A prune needed all ten members, each with every fragment of the current file of each path that lost a version. The horizon was one number. So:

- One down member stopped all freeing of space, also of deleted files. With 1% of the nodes down, that is 10% of the groups at any time. An allocation with content in 30 groups would have all members up 5% of the time.
- One file that was lost, or that one full member could not store, blocked every later version of every path.
- Only one member measured ages. Its replacement restarted the retention, and a full one needed a delegation protocol.

## The rule

A version goes once a later state of its path is a deletion, or a file with 8 fragments of each stripe.

| Fragments required | Further losses that the successor survives | One group permits it, with 1% of the nodes down | 30 groups do |
|---|---|---|---|
| 10 | 4 | 90.4% | 4.9% |
| 9 | 3 | 99.57% | 88% |
| **8** | 2 | 99.989% | 99.7% |
| 7 | 1 | 99.9998% | 99.99% |

These figures are computed, for independent failures. Seven was [tried before](bugs/prune-past-full-members.md): two losses then destroyed every version.

## How a prune passes a blocked file

| Option | Result |
|---|---|
| The prune lists the paths to keep | One rename can supersede 100,000 paths of 4 KiB, which exceeds a batch. Each step would repeat the list |
| Each member reports how far it holds the successors, and the eighth-highest value counts | Still one number. Members also judge different current files, because they are at different versions |
| **The prune keeps every version whose path has a file, and a second step releases by path** | Chosen. The flag has a fixed size, the state machine itself decides what is deleted, and the second step counts holders for each stripe |

The second step costs one key for each version, and one more batch for each 128 paths. It runs only if fewer than 8 members report that they have all content, so a healthy prune costs what it did.
It reuses `CheckStripes`, and replaced the members' scans of the pruned records, the special rule for full members, and the separate check of lost files.

## Ages

| Option | Result |
|---|---|
| Use the batches' times | A wrong clock would destroy versions early |
| Commit the elapsed time to the history | A batch for each idle allocation and interval |
| Copy the timeline to a new member | A new message, and nothing for a member that is merely down |
| **Every member measures, and they take turns** | Chosen. No message or format. It costs each member a map lookup under a mutex for each commit, which one of ten paid before |

A new member underestimates ages, and the next one in the order then prunes about 10 minutes late. Ages restart only if all ten members are replaced within one retention.
In `TestVersionAgesSurviveTheReplacementOfThePruningMember`, with a retention of 60 minutes, the version was still stored after 105 minutes, and is now gone within 81.

## Absent and full members

Batch records stay for an absent member, at about 450 bytes for each small save. It then replays the prunes instead of transferring the whole state. A prune that could only add its own record is not submitted.

A full member that cannot store the batches before a prune asks its peers which of its blobs they have released. It needs 6 answers: if all of them were wrong, the other 4 fragments could not rebuild the blob anyway.
That is much smaller than [the earlier patch](bugs/bulk-deletion-fills-filesystem.md), which verified a whole state transfer for the same purpose.

In `node_snapshot_deletions_fill_filesystem`, the member's free space went from 1.8 MiB to 13 MiB within 6 s; before, it stayed full. It still does not catch up there, because its index of 17 MiB cannot be compacted in 14 MiB. That needs the patch's range deletions.

## Simulation

The simulator compares the earlier versions before and after each prune of the collector, and at rest requires that only lost files have kept versions. `TestPrunesBesideAbsentMembers` cuts off changing sets of members for longer than the retention.

Three groups on shared nodes found one weakness at once: 3 of 4,000 schedules did not converge within 5 minutes, because a node's periodic comparison chose its group at random. It now takes them in turn.

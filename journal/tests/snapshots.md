# An independent test of snapshots, read-only allocations and watch

Status: current

It covers [snapshots.md](../snapshots.md), and took only about 10 minutes. Each experiment ran once, with one controller and 11 nodes, or 20 for a spread allocation.

## Found: an unknown outcome for a refused snapshot

A key without `--history` ran `snapshot create --at-snapshot` on a snapshot from before its grant. All members refused the batch, so nothing leaked.
But the command reported an outage and an unknown outcome. The client now checks the grant first, as a restore does.

## What held

| Experiment | Result |
|---|---|
| `snapshot delete`, `allocation delete --force` and DeleteBucket with a locked snapshot, no current file and a retention of 0 | Refused |
| The forced deletion of a locked and of a read-only allocation with 6 nodes down, and after the controller recovered from an empty disk | Refused |
| Two nodes lose their disks, one is drained, the controller loses its disk, and four nodes are killed | A 3 MiB file that only a snapshot keeps is intact |
| `put`, `rm`, `mv`, `cp`, `restore`, PutObject, DeleteObject and CreateMultipartUpload on a read-only allocation | Refused |
| `get`, `ls`, `stat`, `diff`, `cp`, `restore` and `watch` of a version from before the key's grant | Refused |
| One watcher during those faults, and while 5 nodes are paused and then killed under writes | 180 events in order for 180 acknowledged saves, and none for the 3 refused ones |
| A spread allocation with a retention of 0 deletes five files, of which a locked snapshot keeps four | The prune releases only the fifth, and the four are intact. The forced deletion is refused |

## Two missed conflicts stay open

[The test of conflicts](conflicts.md) left both without a test. Each now has an expected-failure test and a row in the README.

- An origin's first request to a run of a home. A home could refuse a request without its clock ID, and the origin repeat it with the reading in that refusal. That is not built.
- `put -r --force`. The previous release promised no more: a put began with its own call, and the flag replaced each file "whichever side changed it". `cp -r` begins all files with the command, and `put` could do the same.

## Not tried

Snapshots during faults of data groups, schedules on full disks, and the forced deletion of a locked allocation that the controllers count as lost.
15 s after five members restarted with empty disks, that deletion still failed as unavailable. No run confirmed that a batch was undone under the watcher.

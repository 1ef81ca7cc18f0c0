# Independent test of the cluster's fixes after the format 3 release

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

All runs used unchanged programs as separate processes, on a heavily loaded machine.

## Finds

| Name | Class | Trigger | Shown | Control |
|---|---|---|---|---|
| `prune_chmod_between_renames_releases_readable_version` | Loss | A lost file gets a `chmod` between two renames, and its intermediate name is used again | 2 of 2 | Passes |
| `prune_repaired_moved_file_is_kept_for_good` | Space | A renamed lost file is truncated to its intact stripes | 2 of 2 | Passes |
| `spread_saves_on_full_group_end_unknown` | Refusal | Spread saves use up the reserve of a full group, and get 500 | 3 of 3 | Passes |

The two `prune_` finds were shown on a build from before 30b2d268, and not repeated after it.

The known issue about `key revoke NAME` seems misdescribed. The command takes only an ID: a first revocation by name also gave "not found".
Its script takes "is unknown or revoked" for an unknown outcome.

## What passed

| Run | Size | Checked |
|---|---|---|
| Rolling upgrade from ddfcc8e in random order, with a new node, a rollback of 8 processes before the last one, and then 5 rounds of 2 or 3 killed nodes. Once with SIGTERM, once with SIGKILL | 15 nodes, 2 gateways; about 2,200 and 1,300 calls by both releases' CLIs and S3 | Contents and snapshots against a model; plain and spread allocations at a retention of 2 s; no failed CLI call; both releases' `watch` print the same; no stored bytes after deleting all files |
| In the second of those, one mount of the release and two new ones | About 600 appends to a shared file, and range writes | Contents, and that each ETag is the MD5 |
| The release's node, controller and gateway at cluster version 4; the node and gateway also during a recovery from old images and from empty disks | 10 nodes | None serves, and the version stays. During a recovery, the old node's index files change before it exits, although an incompatible server must change nothing; it then worked with the new release |
| A revocation with 8 nodes down, after growth from 12 nodes | 32 nodes | It is acknowledged. Those 8 alone verify neither empty controllers nor, in a run without the revocation, old images or a backup |
| Renames of a lost file | 13 sequences | The other 10 keep or release the earlier version as documented |
| Listings, lookups on a mount, `du` and restores of a snapshot | 12 files among 17,500 newer and 2,200 deleted ones | Equal to the listings at the snapshot's time |
| Deletion and recreation of a spread allocation with 3 members down; a multipart upload with `--upload-timeout 20s` | 14 nodes, 3 rounds; 110 s | The last allocation's files and the upload are intact |
| Repetitions of a PUT of 65 MiB that has filled the total quota | 2 gateways | Each gets the first result |
| The scrub's recount of usage | Spread, sparse, shared and snapshot files, and a part | No correction |

## Leads

- By reading, `keepAtAbsentPath` releases the version that an editor has saved by rename, creation and deletion, if the new file is lost and its directory is renamed. Without that rename, it is kept. The promise's wording allows this.
- By reading, a put and a rename of one path in one batch release its earlier version without a check of the moved file.
- By reading, with an `--upload-timeout` up to the default, only the first member in the order waits for a running spread part before it aborts an idle upload.
- Not run: the release of a replaced node's tail, a recovery that lacks a counted group, a recovery under load in the middle of an upgrade, old clients without a gateway, and the gateways' new queries of each other.

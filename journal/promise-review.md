# The promises, compared with those of the format 3 release

Status: record

A model that wrote none of the code compared the manual and the Go client's comments with those of ddfcc8e, by reading. It ran no cluster.
The rule: a promise that a bug or a safety fix breaks keeps its text, and links to its [known issue](../README.md#known-issues). Only the base of a mount's process that has not read the file was [narrowed on purpose](bugs/mount-guessed-bases.md).

## Restored or linked

| Promise | What had happened |
|---|---|
| A new save to a spread allocation needs only its own 7 nodes | It only "can begin" with them. The text is back, with its earlier limit |
| `watch --since VERSION` resumes exactly | Only a position was promised. The text is back, with a link |
| ffmpeg's frames keep their order | The exception for proxies lacked a link |
| On a mount, appends do not tear, a lock updates its file, others see no unclosed save, and a reload ends a conflict | Each had an exception without a link |
| An allocation exists until its deletion; a full disk serves deletions; a mount keeps both saves | Each contradicted a known issue without a link |

## Exceptions

The manual states these, and did not at ddfcc8e. None loses data. Another model then confirmed each with an expected-failure test, and gave it a row in the README.
The one for kernels before Linux 6.6 has only a sentence there, because no such kernel was available.

| Promise | Exception | Origin |
|---|---|---|
| A recovery waits for all but 5 nodes | All but 4, if it misses a group | [A safety fix](bugs/recovery-ended-without-a-new-group.md) |
| An overlapping write gets a conflict | It gets 503 at a paused gateway | A safety fix for [gateways](bugs/gradual-arrival-at-paused-gateway.md) |
| An append conflicts with no append or edit | It is refused after 20 s behind a mount's continuous range saves | [A partly fixed bug](bugs/append-starved-behind-editor.md) |
| A put with `IfFileID` keeps the ID | Not if its batch has renamed that file | [Two files would share it](bugs/batch-duplicates-file-id.md) |
| Inode numbers are equal on all mounts | Not for the successor of a renamed directory without a marker | [Two directories would share one](bugs/mount-directories-share-inode.md) |
| An open on a mount sees the last save | One without a name gets `ESTALE`, and an error about a name's type may be 1 s old | [The kernel's cache](bugs/mount-open-trusts-kernel-cache.md) |
| A mount's lock is granted once it is free | It gets `ESTALE` beside unsaved changes to an earlier version, and `ENOLCK` beyond 64 locks on a full cache disk | Safety fixes for [open files](bugs/lock-covers-one-node.md) and [fences](bugs/lost-lock-fences-too-few.md) |
| Of two users' overwrites, the later close conflicts | Before Linux 6.6 and without `O_TRUNC`, the write fails | [A safety fix](bugs/mount-second-user-is-refused.md) |
| A save uploads only changed ranges, and holes take no space | Short gaps and holes are stored, and 24,000 long holes are the limit, where 25,000 passed | [Compaction](bugs/mount-sparse-save-fills-holes.md), which the manual had omitted |
| A refused request changes nothing | A mount's rename may have stored a directory's marker | A bug of ddfcc8e, [fixed since](bugs/mount-refused-rename-stores-marker.md) |
| A working copy transfers what changed on its side | After a one-way `rsync` without `--delete`, edits are conflicts | [A safety fix](bugs/merged-working-copies.md) |
| A node salvages an old device by itself | A hard disk from before its last rebuild needs a manual step | [A partly fixed bug](bugs/old-flash-without-marker.md) |
| An abandoned multipart upload ends after 7 to 14 days | One period later beside a crashed writer of a data group | [A safety fix](bugs/spread-expiry-aborts-upload-with-running-part.md) |
| The status names the files that a data group lost | None, if it has five removed members and the search times out | [A partly fixed bug](bugs/status-of-data-groups.md) |

The test of the status gives the search an expired deadline, and that of the hard disk uses the store alone. Neither runs a node.

## The records

A script checked that each expected-failure test has a row and an entry, that each link and anchor of the Markdown files resolves, that each bug's script is named in an entry, and that each entry is indexed once.
Five tests and one script lacked an entry, and four outcomes in [the unmerged work](unmerged-work.md) were outdated or absent. All are repaired.
The changelog listed most changes of behavior since ddfcc8e, but none had an upgrade step. It now has those.

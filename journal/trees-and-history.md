# Trees, history and admin-only changes

Status: superseded in part by [working-copies.md](working-copies.md), for `get -r` and `put -r`, and by [access.md](access.md) for admin-only changes

All times are from a 32-core VM that other work kept at a load average of 100 to 290, so they are upper bounds, and a difference below 2x is noise.

## The stored form of a tree

A tree must round-trip through the CLI, and stay usable through S3 tools. So its metadata is S3 user metadata, in a form that one of them already reads.

| Question | Chosen | Rejected |
|---|---|---|
| Mode | Octal with a leading zero. rclone parses octal, and s3fs should detect the base (not tested). Reading tries octal, then decimal, and the type bits tell which is right | s3fs's decimal, which rclone would read as octal |
| Symbolic link | `NAME.rclonelink`. A name that changes its type then has two paths, so `put -r` deletes the other one | s3fs's plain name with a mode: other tools would download a regular file with the wrong content under the right name. `get -r` reads this form too |
| Directories | A marker for each, which `ls` hides | Only for empty ones: a private directory would come back readable |
| Unchanged file | Size, time and mode, from a delimiter listing of each directory that exists on both sides | One listing of the prefix: `put -r small film/` would list the whole allocation. A hash: it reads every file |
| `--atomic` | A condition on every path, also the skipped ones | Conditions on none: two publishers that change different files would both succeed, and leave a mixture |
| `get -r` | One pinned version, and links last | The current version: it can mix the files before and after an atomic put |

rclone 1.73 with both `--links` and `--metadata` fails on download, because it sets the extended attribute `user.tier` on a link. Each flag works alone.

## Restore

Repair rebuilds earlier versions last, so a restored blob may have only 6 fragments. The client first inspects the members. If 7 lack no fragment, nothing
is read. Otherwise it merges the listings of both versions, and rebuilds and stages each stripe of the changed files. It has no request that asks which
members hold a fragment, so this moves 6 fragments in and 10 out for each stripe. That is paid only while 4 or more members are incomplete or down.

The first version passed its test after 45 s, and in the next run not within 80 s. A member that had just returned answered "behind" to the staged fragment,
and with repair paused nothing made it catch up. Such a `Stage` now starts a catch-up, as an `Accept` does.

## The size of an atomic change

The limit was 250,000 files, which took 3.7 to 5.2 s in memory, against a write timeout of 4 s. A longer timeout would not do: a member serves the
connection's other requests only afterwards, and a connection that is silent for 5 s is closed. The limit is now 100,000 for an operation, and a batch starts no
operation after that many path writes. Before, 4,096 operations could each use the limit until 512 MiB of work was reached.

On real nodes, `mv` of 100,000 files then took 2.7 s and `restore` 3.7 s, which was still too close. Two changes followed:

- A cursor at an earlier version opened one iterator and made one seek for each superseded file. It now steps with the iterator that it has. `restore` then took 1.5 and 1.9 s. Listings at a version use the same cursor.
- A rename looked up each new path. It now scans the target prefix once. `mv` then took 1.9 and 2.1 s, which is within the noise.

A restore reads every path under its prefix: 1.5 s for 1,001,000. Each now counts at least 256 bytes of work, which caps that at about twice the time.

## Memory of a stream

One 10 GiB put had peaked at 246 MiB; two runs here showed 137 MiB without and 138 MiB with the change, so the peak was not reproduced. By calculation, the buffers
reach about 110 MiB when 3 nodes lag by the permitted 64 fragments, and the garbage collector doubles that. A smaller backlog would turn brief lags into rebuilds.
So the CLI sets a soft memory limit of 160 MiB when it moves one file. A library must not, so an application sets `GOMEMLIMIT` itself.
It is a cap with no measured gain: with 3 nodes paused for 2 s during a put of 1.5 GiB, the peak was 117 and 122 MiB without it, and 128 and 133 MiB with it.

## The gaps between interfaces

`get -r` of 100,000 files took 3 to 5 times as long as the Go client's reads. In listing order, all 256 tasks create and rename in one directory, which the kernel serializes.
The local calls alone, for 15,000 files in 30 directories, in two runs:

| Threads | In order | Shuffled |
|---|---|---|
| 256 | 2.2, 1.5 s | 0.88, 0.97 s |
| 8 | 1.8, 2.5 s | 0.60, 0.30 s |

So `get -r` shuffles within windows of 16,384 files, and writes 16 small files at a time. Alternating runs took 26, 13 and 19 s before, and 10, 8.0 and 6.4 s after.
A tree with one huge directory gains nothing.

`ls -r` of 1,000,000 keys took 9 to 14 s, and the Go client 6.3 to 8.2 s, because requesting and printing alternated. `List` now requests the next page meanwhile: 2.8 to 3.1 s and 2.2 to 3.1 s.
The load was lower in that run, so not all of this is the change. S3 stayed at 22 to 32 s, of which the gateway's share is about 4 s.

## Admin-only changes

Nodes took any batch from a write key, so a user could remove their own quota with `allocation set`, and a modified client could delete the allocation.
Gateways now refuse such an operation. For nodes it is harder, because a user's recovery must pass on an admin's undecided batch, and cannot prove its origin.
A member therefore takes it from a user only if it already has it. Signing batches would remove that wait, and also stop a forged author, but needs a signature check on each of 10 nodes.

The first version answered "denied". The coordinator takes that for a revoked grant, prepares again, succeeds, and repeats forever; the end-to-end test hung.
The answer is now "invalid", which ends at the write timeout.

A change of a grant and a revocation took 0.4 to 0.5 s together to reach open connections of a gateway and of the nodes, including two starts of the CLI.

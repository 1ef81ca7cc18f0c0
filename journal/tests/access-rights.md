# A check of roles, patterns, prefix grants and expiry

A tester who did not write the code compared [security.md](../../docs/security.md) with commit b45a648e, as an ordinary user of each kind of key.
The test took **about 4 minutes**, including the reading of `permission.go` and `authorization.go` in `internal/controlplane/api`. Each case ran once, from scripts, on a local cluster of 11 nodes, 3 controllers and 1 gateway.

No key read a file's content or wrote outside its grants, and no granted operation was refused. One listing names a key that the grant does not cover.

## Cases

| Checks | Subject |
|---|---|
| 122 | S3 with prefix grants by name and by a role's pattern, a read key and a pattern role: reads, writes, copies, listings with markers, DeleteObjects, multipart uploads, another key's upload ID, sibling prefixes and `..` components, on spread allocations |
| 358 | Six keys through the CLI, mounts, pinned views, `.snapshots`, `run` and `watch`: copies, moves, restores, earlier versions, snapshots, an allocation created after the pattern, and admin commands including `top` and `clients list` |
| 111 | An expired key, role and admin role, a deleted and recreated role, and reductions to a read grant and to a prefix. Each had a mount with an open file, a pinned view, a watch, a job, a download, a presigned URL and a multipart upload in progress. The expired key's mounts worked again after a renewal. |
| 75 | The oldest readable version after seven kinds of grant change, a recreated allocation, invalid grants, an expiry while all controllers were killed, and the rights after their restart |
| 6 | `aws s3 mv`, and a PUT in progress at an expiry, a reduction and a revocation. Each PUT got 403 and stored nothing. |

No job published after its key lost the write grant, and each kept its output locally. None of 22 secrets, as the CLI prints them, occurred in the controllers' directories, the logs or a backup (37 files).

## Observations

- **A listing of a granted prefix includes keys with a later `..` component**, although the manual says that the grant covers none. After an admin stores `film/plates/../hidden`, a key with `--read film/plates/` sees it in ListObjects.
  `aws s3 sync` skips it with a warning, and exits with 2. A read or write of such a key is denied. This agrees with the manual's table, in which a listing needs only its `prefix`.
- While no controller runs, the gateway refuses a request outside a key's grants with 503 instead of 403, because it asks the controllers before a denial. An expired key is denied without them.
- Eight checks differed from the scripts' expectations, and none is a bug:
  - Four ran `run` with a read key. The manual requires a write grant.
  - Two read a snapshot from after the grant, once `--history` was removed.
  - One read a file that a concurrent script had moved.
  - One read a cached file in `.snapshots` seconds after `--history` was removed. The manual allows a minute, and the read was denied about 75 s after the removal.

## What this test cannot show

Most checks compare only success or failure, and not every refusal's message was read. The test did not cover a modified client, several gateways, node failures, clock skew, a restore or recovery of the controllers,
`allocation adopt`, the upgrade of plain secrets, the secrets in the nodes' stores, or the limits on roles and pattern matches. The search for secrets finds no other encoding of them.

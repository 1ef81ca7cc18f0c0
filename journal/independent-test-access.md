# Independent test of grants, roles, expiry and the audit log

A model that had written none of these features checked each rule of `docs/security.md` and `docs/audit-log.md` on local clusters of 10 and 20 nodes.
It used boto3, the AWS CLI, rclone, s5cmd, presigned URLs, the CLI, the Go client and mounts. Each case ran once.

## Found

| Finding | Cause | Result |
|---|---|---|
| A vendor stored `deliveries/../plates/new`. An admin's `aws s3 sync` and `s5cmd cp` of the bucket then wrote it to `plates/new`, outside the vendor's directory. `ostraka get -r` skipped it. | The check compared only the start of the key. That is right for the store, which never resolves `..`, and wrong for its clients. | Fixed: a prefix covers no key with a later `..` component. `TestAccess/prefix-results` expected a 404 for a read of such a key, and now expects 403. |
| `allocation list --usage` showed a key with a grant on one prefix the file count and size of the whole allocation. | The listing of allocations dropped such grants before it called the shared scan, and the listing of usage did not. | Fixed in the scan: `TestAccessControl/prefix` |
| `ostraka audit --path film/master` printed a copy of that file only as a write of another path, and `dir/` as `dir`. | The line omitted the source, and trimmed a slash. | Fixed: `TestAuditLineNamesTheWholeSubject` |
| `rclone copy store:film/plates DIRECTORY` fails with 403. | rclone first asks whether `plates` is an object, which is outside the prefix. With a last `/` it does not ask. | Documented. A 404 would be wrong if that object exists. |
| A secret that an admin types as the name of a key, role, allocation or gateway is recorded as that name. | Only the arguments that take a key's ID are redacted. Any 40 letters are also a valid name. | Documented |
| A mount of a snapshot still serves the files in its cache after its key has ended. | A snapshot never changes, so the mount does not ask again. | Documented. The content is on that machine already. |
| `watch --since` a version before the grant waits, and fails only at the allocation's next change. | The watcher finds the gap in the first entry of the log that it may read. | Left: it reveals and skips nothing. |

## Held

| Case | Result |
|---|---|
| A prefix key: neighboring names such as `plates` and `plates-secret/`, markers and continuation tokens outside the prefix, another path's upload ID, copy sources, version IDs, DeleteObjects, presigned URLs with an added copy header | Denied, or limited to the prefix. An absent and an existing name get the same answer. |
| The same key with the CLI, the Go client and a mount: snapshots, diffs, watches, locks, renames | Denied |
| A read grant on the allocation, with a write grant on a prefix | Every native write is denied. |
| An expired key, a revoked key, and a role that is deleted, removed or expired, each during an S3 download and upload, a multipart upload, `get`, `put`, `watch`, and a mount with open files and a lock | All ended 4 s later, and nothing was stored. A 200 MiB download delivered 4 to 7 MiB more, which fits the sockets' buffers. The locks expired. A mount's `close` got `EACCES` four times, and `EIO` once. |
| An expiry while all controllers are down | The key is refused. A key whose role has expired gets 503. |
| A role without `--history`: earlier versions by `get`, `ls`, `diff`, `log`, `cp` and a new snapshot | Denied or omitted, also beside a role with history on another allocation or on a prefix |
| Who downloaded a file of 0 bytes to 30 MB, by S3, `get`, `get -r`, `cp` and a mount, also from a snapshot; ranges of a spread allocation | Each is found by its path. `ls -lR` of a mount is no read. A mount that read 4 frames in order had also fetched the next 4. |
| 13 names with line breaks, escape sequences, a right-to-left override, JSON and invalid UTF-8 | Each is found by its name. All 9,598 lines were JSON without a control character. |
| 5 rounds of SIGKILL of the gateway and three nodes under reads, with one rotation and gzip | All 100 CLI downloads appear once. 3 of 1,956 S3 downloads are missing, as the 10 ms queue permits. The search warned of all 20 kills. |

Not tested: clocks that differ, a power loss under the audit log, and a change of a role that thousands of keys have.

# rclone drops the permissions of directories

Status: open; no server can fix it

Found by an independent test of the clients, by a model (`s3_rclone_loses_directory_permissions`).

**Symptom.** A directory that `put -r` stored with mode 0700 has 0755 after `rclone copy --metadata`.

**Cause.** The S3 backend of rclone 1.73 has no directory metadata: `rclone backend features` shows `ReadDirMetadata: false`, also with `--s3-directory-markers`.

**Attempts.** A proxy recorded five downloads: without `--metadata`, with it, and with `--s3-directory-markers` in addition, alone, with `--fast-list`, or with
`--s3-list-version=2 --no-traverse`. Each gave 0755. Each sent one HEAD of the root's name, listings, and a GET of the file.

- None requested a directory's marker, which has the mode, and an S3 listing has no field for metadata. So no response can carry the mode.
- The requests with and without `--metadata` had the same methods and URLs, so the gateway could refuse this copy only together with every download of such a tree.

**Test.** The script is an expected failure. `get -r` restores the permissions.

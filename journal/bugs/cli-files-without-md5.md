# rclone skipped changed files that the CLI had stored

Found by an independent test of reports, by a model (`reports_rclone_checksum_skips_changed_cli_file`).

**Symptom.** `rclone sync --checksum` kept the old content of a file above 256 KiB whose size had not changed.

**Cause.** Its ETag was no MD5, so rclone compared only sizes.

**Fix.** The CLI sets `ComputeMD5`.

**Tests.** `TestCommandsChangeOnlyTheirEntries/attributes`.

**Cost.** One file uploads at the speed of MD5 on one core: 256 MiB took 0.45, 0.62 and 0.70 s instead of 0.24, 0.30 and 0.34 s, in alternating runs at a load average of 54 to 72. That includes the [sync](download-overwrote-save.md) and the [second read](file-changed-during-upload.md) of a new file.

## The Go client and the mount

A [second reading](../second-reading.md), by a model, found that these had the same bug, only for speed.

**Fix.** A Go put computes the MD5 unless `SkipMD5` is set. A mount and an `Edit` hash the bytes while they are written in order from offset 0, and any other change of that prefix discards the hash.

**Tests.** `TestFileThatIsWrittenInOrderHasItsMD5`, and the round trips of the Go client's tests.

**Cost.** At a load average of about 220, a Go put of 64 MiB took 0.41 to 0.53 s instead of 0.24 to 0.30 s (`BenchmarkSequential`, three runs each).
`cp` of 256 MiB onto a mount took 2.0, 1.4 and 1.4 s instead of 1.4, 0.6 and 1.0 s, in alternating runs.

**Copies.** An independent test, by a model, found that `cp` within a mount shares ranges and writes nothing, so the copy had no MD5 (`s3_copy_within_mount_loses_md5`).
A draft that is exactly one stored version now keeps that version's MD5, without a read (`TestFiles/CopyKeepsMD5`, `TestOnlyWholeCopyKeepsMD5`). A source with a hole does not qualify.

**Open.** A large file has no MD5 if it was changed in place, written out of order or in several saves, stored by an earlier release, or uploaded in parts by another client than rclone, as in S3
(`TestKnownBugLargeFileWithoutMD5CannotBeComparedByChecksum`). None of these options was built:

| Option | Verdict |
|---|---|
| A new ETag for a stored version | It would fail the conditions that name the old one |
| Read the whole file at each save | Each append to a log, and each change of a header, would read up to 5 TiB. A lost range would also fail a save that does not need it |
| The gateway computes `x-amz-meta-md5chksum` for rclone's HEAD | rclone sends the same HEAD for a file's time, so each `sync`, `lsl` and `rclone mount` would read all such files. Storing the result would be a write, with conflicts, also in read-only allocations |
| Give rclone another hash as that MD5 | It verifies each transfer by it, and would delete the copy as damaged |

# rclone skipped changed files that the CLI had stored

Found by an independent test of reports, by a model (`reports_rclone_checksum_skips_changed_cli_file`).

**Symptom.** `rclone sync --checksum` kept the old content of a file above 256 KiB whose size had not changed.

**Cause.** Its ETag was no MD5, so rclone compared only sizes.

**Fix.** The CLI sets `ComputeMD5`.

**Tests.** `TestCommandsChangeOnlyTheirEntries/attributes`.

**Cost.** One file uploads at the speed of MD5 on one core: 256 MiB took 0.45, 0.62 and 0.70 s instead of 0.24, 0.30 and 0.34 s, in alternating runs at a load average of 54 to 72. That includes the [sync](download-overwrote-save.md) and the [second read](file-changed-during-upload.md) of a new file.

**Limits.** Files that are already stored keep their ETags, and the Go client computes an MD5 only on request (`TestKnownBugLargeFileWithoutMD5CannotBeComparedByChecksum`). None was attempted, because no fix is possible for stored versions: a new ETag for a stored version would fail the conditions that name the old one.

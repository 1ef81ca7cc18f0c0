# A small file gets an append or a range write: its ETag is no MD5

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/mount_small_file_etag_is_no_md5.py`.

- **Class:** other promise
- **Promises:** C27; docs/guarantees.md: "A small file's ETag is its MD5"
- **Trigger:** plain use. A mount appends a line to a file of 100,000 bytes.
- **Observed:** the ETag has the form `hex-1`. Every run. A file of 10,000 bytes keeps an MD5. Clients that compare MD5s, such as `rclone --checksum`, then have only the size.
- **Cause:** `Prepare` (`internal/engine/content/prepare.go`) sends a file of up to 256 KiB as ranges if more than 32 KiB and over half of it are unchanged. `derivePiecesETag` (`internal/replication/history/ranges.go`) then makes the ETag.
- **Fix:** send the MD5 of such a file with its range write, or store it whole.

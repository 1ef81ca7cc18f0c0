# s3fs stored wrong bytes after a truncation

Status: current

Found by an independent test of the S3 gateway, by a model (`s3_documented_s3fs_mount_corrupts_truncated_file`).

**Symptom.** Through s3fs 1.90, a file that was written and then shortened kept its old end, and `truncate(2)` replaced the content by zeros. Both succeeded.

**Cause.** It is in s3fs. A proxy recorded these requests for the object `0123456789`:

| Edit | 1.90 | 1.97 |
|---|---|---|
| Write `XY` at 3, `ftruncate` at 5, `fsync` | PUT of `012XY56789` | PUT of `012XY` |
| The same without `ftruncate` | PUT of `012XY56789` | PUT of `012XY56789` |
| `truncate(2)` to 5 | PUT of five zeros | One HEAD, and no write |

So 1.90 sends the same body for two edits with different results, and 1.97 never sends the length of a `truncate(2)`. No server can store the right bytes for either.

**Failed attempts.** Mount options: `use_cache`, `nomixupload`, `nomultipart`, `nocopyapi`, `max_stat_cache_size=0` and, for 1.90, `direct_io` changed no stored result.
`sync` corrected only the first row. With `use_cache`, 1.97 also read zeros from its cache after the `truncate(2)`. Neither Debian 12 nor conda-forge offered another release.

**No narrower refusal exists.** A later attempt recorded all requests of a mount of 1.90, with their headers and bodies, and compared them without times and signatures.

| Mount options | Edit before an `ftruncate` | Requests with a length of 5 (stored wrongly) and of 10 (stored correctly) |
|---|---|---|
| None, `max_dirty_data=50`, `enable_content_md5` or `stat_cache_expire=0` | `pwrite` | Identical |
| `sync`, with or without `use_cache` | A write to a shared mapping | Identical |

So under each of these options, a gateway that accepts the correct save also accepts the wrong one. A save without `ftruncate` has the same sequence of calls up to its PUT.
`sync` also uploads the file after each write, 260 MiB for one of 8 MiB. Refusing the zeros of `truncate(2)` alone would leave this case.

**Fix.** The gateway refuses every write whose `User-Agent` is that of 1.90. Both edits then fail with `EPERM`, and the objects stay whole. The manual names 1.97.
In 400 random sequences of `pwrite`, `ftruncate`, `pread` and `fsync` on files of up to 30 MiB, 1.90 stored wrong bytes 39 times, and 1.97 never.

**Test.** `TestS3/defective-s3fs`.

**Cost.** A mount with 1.90 is read-only, also for users who never truncate. That is an open bug (`s3_s3fs_1_90_cannot_write`).

**Open.** 1.97 ignores `truncate(2)` of a file that is not open (`s3_s3fs_ignores_truncation_by_path`). Its only request is that of a `stat`, so there is nothing to refuse.

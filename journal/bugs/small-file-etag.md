# After an append or a range write, a small file's ETag was no MD5

Status: current

**Found by** an independent test, by a model: `mount_small_file_etag_is_no_md5`. `rclone --checksum` then compared only the size.

**Cause.** A file of up to 256 KiB is saved as ranges if over 32 KiB and over half of it are unchanged. Members derive the ETag of a range write, because they have only fragments.

**Fix.** The writer reads such a file, and sends its MD5 in place of that of the new bytes, with a part count that no upload has. From [format 4](../format-4.md), members store that MD5.

| Other option | Why not |
|---|---|
| Store the file whole | Each appended line would upload, and retain, up to 256 KiB. |
| A new field | Clients of the format 3 release could not parse those batches, so they could not take the ballot of a busy log. |

**Tests.** `TestRulesOfFormat4/small-append`, and the mutant `range-write-ignores-md5`.

**A later failure.** The script failed once more, on an overloaded machine, in a run of 43 scripts that ended 7 minutes after [a new cluster stopped keeping version 3 for 3 s](../format-4.md#cost). That run's binary is gone.
The commit before that change fails 5 of 5 runs with the same symptom, and the present code passed 5 of 5, at load averages above 100. Until the cluster version is 4, the ETag keeps the form `hex-1`, which claims no MD5.

**Cost.** Such a save reads the unchanged ranges unless they are cached: up to 256 KiB in about 64 extents. The saves of an earlier client keep the form `hex-1`.

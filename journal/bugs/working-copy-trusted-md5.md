# A working copy took an equal MD5 for equal content

Found during [work that was not merged](../unmerged-work.md), by a model.

**How it showed.** A colleague replaced a file by one with a published MD5 collision. `put -r` took that for a new time, and replaced it without a conflict. A directory without a record adopted it as equal.

**Cause.** The record and the comparison of the two sides identified stored content by its ETag.

**Fix.** Both use the SHA-256 digest that the members already store, which the Go client now reports as `FileInfo.Digest`. A file without one is downloaded for a comparison, unless its MD5 differs.

The unmerged fix identified such a file by its content version. A `touch` by rclone changes that, which would give a false conflict. Its ETag suffices, because every put has a digest and so differs from it.

**Test.** `TestCommandsKeepOtherChanges/equal-md5`.

**Cost.** The first command on a directory without a record downloads the equal files that release 0.1.0 has stored. An entry of an earlier record keeps its ETag until the next command on it.

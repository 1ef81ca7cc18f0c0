# A repeated completion had an unknown outcome if its file was replaced

Status: current

The first case was known from the simulator. An independent test by a model saw the second, in 1 of 823 repeated S3 completions.

**Symptom.** A completion was applied, another write replaced its file, and the completion or its repetition got 500.

**Cause.** Both confirmations of an earlier completion looked only at the current file.

1. The engine repeats a completion after a lost ballot. While fewer than 7 members have all content, it looks up the parts, but the upload is gone, and the path has another file.
2. A gateway answers a repeated request from the file's attributes, and `ConfirmFile` then reads the file again. A replacement between those two reads was an unknown outcome.

**Fix.** Both confirm the file in the history. The engine finds its version in the log, from the version at which the write began. `ConfirmFile` already has that version.

**Alternative.** A confirmation after the commit needs no search, but the simulator's check of durability would have to accept later answers. That check is unchanged, and 8,000 schedules pass.

**Test.** `TestRepeatedCompletionOfReplacedFileSucceeds`, `TestCompletionOfAReplacedFileConfirmsItsLoggedVersion` and `TestConfirmFileReadsReplacedVersionFromHistory` all failed before.
On real processes, boto3 repeated each completion beside a put until it got an error. Before the fix, 174 of 918 such errors were 500, and the others 404. After it, all 919 were 404.

**Cost.** In the first case, a read of the log since the write began, and one of the file. In the second, one more read.

**Limit.** The outcome stays unknown if the replaced version is pruned within the call, which needs a retention of seconds. In the first case it also does if another request has aborted the upload.
A repetition that arrives after the replacement still gets `NoSuchUpload`.

# Client calls and commands began their conflict check late

Found by an independent test of the clients, of S3 and of guards, by a model (`client_put_bytes_misses_conflict`, `s3_put_of_64_mib_misses_conflict`, `client_recursive_copy_overwrites_later_save`, `client_large_remove_deletes_later_save`, `guards_quota_checked_after_upload`).

**Symptom.** They replaced or deleted a save that was acknowledged while they ran. Batches and parts were uploaded completely before the quota refused them.

**Cause.** `BeforeCommit` of `PutBytes` and the quota check of `Put` preceded the base version, and only `Put` had that check. `cp -r` and a large `rm -r` took a new base version for each write.

**Fix.** The quota is checked in the shared upload path, after the base version is known. `PutBytes` with `BeforeCommit` is `Put`. `cp`, `mv`, `rm` and `restore` take one base version at their start, through `Allocation.BeginWrite`.

**Tests.** `TestCluster/WriteDuringBeforeCommit`, `TestCluster/QuotaBeforeUpload`, `TestCommandsChangeOnlyTheirEntries/copy`. `TestCluster/WriteDuringQuotaCheck` covers the order of the quota check, and `TestWriteRemote` a removal in several versions.

**Cost.** One read for each of those commands, and for `Restore`.

**The connection.** A later independent test, by a model, paused the leading controller: those commands and `put` then destroyed a save that began while they connected (`cli_command_misses_conflict_while_connecting`).
They now note their start before they connect, and [backdate](late-base-versions.md) their base version to it, which costs two or three rounds after 25 ms (`TestCommandsChangeOnlyTheirEntries/connection`).
The first fix omitted `put` of a link (`cli_put_of_link_misses_conflict_while_connecting`, found by a model's test of it). `put -r` needs none, because its writes have conditions unless they are forced.

**Limits.** A batch may still delete any file, so its put is refused early only if it exceeds the whole quota.

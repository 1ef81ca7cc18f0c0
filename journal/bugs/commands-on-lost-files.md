# `put -r` and `restore --dry-run` took a lost file for an intact one

Status: the first two cases are fixed, and the dry run is open. Found by an independent test, by a model. `TestCommandsOnLostFiles` has all three.

## A new time or name stopped each `put -r`

`cli_touched_lost_file_stops_put`: after `touch` of a local file whose stored content was lost, `put -r` exited with 4, whatever its flags. So did `put -r --delete` after its rename.

**Cause.** The command copies stored content instead of sending it, and the nodes refuse to copy content that lacks holders.

**Fix.** If the copy is unavailable and the source's metadata is readable, the command sends the content, and deletes the source of a rename afterwards.

**Cost.** In an outage, such a file waits for one or two more requests to fail. With `--atomic`, the refusal comes at the commit, and still ends the command: `testKnownBugAtomicUploadFailsForATouchedLostFile`.

## A forced upload skipped a lost file

`cli_forced_put_skips_lost_file`: `put -r --force --checksum` of an intact copy reported the file as unchanged, and it stayed lost.

**Cause.** The plan compared the local content with the stored metadata. Where that had no digest, the comparison downloaded the file, and its failure ended the command.

**Fix.** With both flags, the command downloads each file whose content it would keep, and sends it if that is unavailable. Both sides have the same content, so a wrong verdict costs only a version.
With `--force`, content that a comparison cannot download counts as different. `--force` alone still skips an equal file, because each mirroring job would otherwise download its whole tree.

**Test.** `testForcedUploadWithChecksumStoresLostFiles`.

**Cost.** The download. For 16 unchanged files of 32 MiB and 1,000 of 4 KiB, on one loaded machine with a local cluster, the command took 0.49, 0.28 and 0.32 s instead of 0.09, 0.09 and 0.08 s.

## Open: the dry run of a restore

`cli_restore_dry_run_succeeds_for_lost_content`: the dry run reads only metadata and succeeds, and the restore exits with 4 and changes nothing (`testKnownBugDryRunOfARestoreIgnoresLostContent`).

**An attempt, not merged.** The dry run downloaded each file that it would restore, 8 at a time. In the tester's script, both commands then failed alike.
For the tree above, it took 0.16, 0.23 and 0.33 s instead of 0.04, 0.04 and 0.06 s, and the restore itself 0.04 s. A restore transfers no content to the client, so the preview of a large one would take hours on a slow link, without any fault.
The restore's own check of the stripes needs no download, but the client has no call for it, and it rebuilds fragments, which a dry run should not. That was not built.

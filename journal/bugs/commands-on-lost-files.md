# `put -r` and `restore --dry-run` took a lost file for an intact one

Status: the first case is fixed, and the others are open. Found by an independent test, by a model. `TestCommandsOnLostFiles` has all three.

## A new time or name stopped each `put -r`

`cli_touched_lost_file_stops_put`: after `touch` of a local file whose stored content was lost, `put -r` exited with 4, whatever its flags. So did `put -r --delete` after its rename.

**Cause.** The command copies stored content instead of sending it, and the nodes refuse to copy content that lacks holders.

**Fix.** If the copy is unavailable and the source's metadata is readable, the command sends the content, and deletes the source of a rename afterwards.

**Cost.** In an outage, such a file waits for one or two more requests to fail. With `--atomic`, the refusal comes at the commit, and still ends the command.

## Open

Both commands read only metadata. No fix was built for either, and the manual now states both.

- `cli_forced_put_skips_lost_file`: `put -r --force --checksum` of an intact copy reports the file as unchanged. A fix would confirm the stripes of each unchanged file, for which the client has no call, or download it.
- `cli_restore_dry_run_succeeds_for_lost_content`: the dry run succeeds, and the restore exits with 4. It needs the same call.

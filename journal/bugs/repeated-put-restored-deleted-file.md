# A repeated `put -r` restored files that were deleted after its interruption

Found by an independent test, by a model.

**How it showed.** `client_repeated_put_restores_deleted_file`: `put -r` was killed, a colleague deleted ten files that it had just stored, and its repetition stored them again with exit code 0.

**Cause.** An intent described an absent destination as 0, so it could not tell "never stored" from "stored, then deleted".

**Fix.** The intent of a creation has a version of the allocation that precedes it. The repetition writes with that base version, also despite `last-writer-wins`, so the members report a deletion as a conflict.
The intent stays until a transfer succeeds, or a failed repetition would erase it.

| Option | Verdict |
|---|---|
| Make each unresolved creation a conflict | Not built. A killed upload could not be resumed without `--force` |
| Search the log from that version | Not built. It grows with the allocation's write rate, and ends with the retention, whereas the members keep tombstones for 30 more days |
| Write with that base version (chosen) | The members' conflict check decides, at no further cost |

**Tests.** `TestCommandsKeepOtherChanges/repeated-upload` and `repeated-atomic`.

**Cost.** One read for a command that creates files. Such a file is sent before its conflict shows.
A write has one base version, which left [a gap](atomic-repetition-restored-deleted-file.md).

# A repeated `put -r --atomic` restored a deleted file beside a later save

Found by an independent test, by a model: `record_atomic_repetition_restores_deleted_file`.

`put -r` was killed after it had stored a frame. A colleague deleted the frame, and then saved another file, which the user fetched and edited. `put -r --atomic` brought the frame back, with exit code 0.

**Cause.** [The check of a repeated creation](repeated-put-restored-deleted-file.md) uses the write's base version, which must also include each file that the write replaces. The later file raised it above the deletion. The source of a rename did the same without `--atomic`.

**Fix.** An atomic upload searches the log between the two versions for a write of that file, and refuses if it finds one, or if the log is pruned. A repeated creation is no rename of a later source.
A probing write with the earlier base was rejected on paper: where it finds no conflict, it changes the path.

**Tests.** `TestCommandsKeepOtherChanges/repeated-beside-later-file` and `repeated-from-later-source`.

**Cost.** After an interruption, an atomic upload can read the allocation's log since then. If the retention has pruned that, it needs one command without `--atomic`.

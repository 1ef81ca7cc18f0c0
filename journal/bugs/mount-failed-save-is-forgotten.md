# A rename published a file whose save had failed

Found by an independent test of the mount, by a model.

**How it showed.** `mount_rename_after_failed_save_empties_file`: on an exhausted quota, `echo changed > $t && mv $t cut.edl` succeeded, and left an empty file.

**Cause.** `mktemp` stores an empty file. The shell ignored the error of its close, the edit was dropped, and nothing remembered it.

**Fix.** The writer's [base](mount-guessed-bases.md) counts as failed from its first change until a save stores it, so even a killed mount remembers.
A rename by that user gets the error if the file is empty, or was written without a read and would replace another. A document that was loaded can still be renamed, or an editor that begins with a rename could never repeat its save.
After a conflict, the name has another machine's file, and the rename is refused once.

**Test.** `TestConflicts/RenameAfterFailedSave`, `RenameAfterConflict` and `RenameAfterKilledMount`.

**Cost.** One more record in the log of bases for each save.

**A regression.** The refusal after a conflict also met a user who had read the colleague's version and moved it aside (`mount_conflict_refuses_later_move_of_read_file`, found by a model).
A read in the same session now ends it. `TestConflicts/MoveAfterConflict` shows it.

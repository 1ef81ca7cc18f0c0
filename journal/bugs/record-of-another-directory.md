# A working copy used the record of another directory

Found by an independent test of the clients and of reports, by a model (`client_machines_with_shared_home_share_record`, `client_moved_directory_inherits_record`, `reports_put_delete_removes_unmounted_subdirectory`).

**Symptom.** `put -r` of an unedited directory reverted or deleted stored files: after an older copy took its path, on a second machine with the same home directory, and below an unmounted disk.

**Cause.** A record knew its directory only by the path.

**Fix.** Bases belong to a scope: the top directory or a mount point, identified by inode and birth time. Each scope has its own bucket, so two machines, or two disks in turn, keep their records. One path keeps 8 scopes for each host.
A file with another inode and an older change time than its Base came with a replaced subdirectory; it loses its Base, and so do the files that this subdirectory lacks.

Records of the first format are migrated by the first command. They are taken whole unless the directory is younger than all recorded files, or has an older file; then only unchanged files keep their Bases.

Not chosen: an ID file or an extended attribute, which a copy carries along; the device number, which changes at a restart; an identity for every subdirectory, which makes each regenerated output directory a conflict.

**Tests.** `TestWorkingCopyRecords/moved`, and those of `scope_test.go`, two of them on a record that the released binary wrote.

**Cost.** Four stat calls for each directory. A top directory that is deleted and created again has no record. The previous release does not read a migrated record.

**Later fixes** cover [a subdirectory that is restored by copying](restored-subdirectory.md), and [a missing disk at the migration](migration-of-records.md).

**Failed attempt.** A test of the first fix, by a model, found four gaps, each now with a test in `scope_test.go`. A subdirectory renamed within the working copy counted as a replaced one. A mount's scope did not serve its subdirectories.
Bases from before a mount applied again after the unmount. A first command on a subdirectory migrated its Bases into a scope of their own.

**Second failed attempt.** The search for a renamed file covered only the Bases below the command's directory, so `put -r` of the renamed subdirectory itself still reported conflicts (`client_renamed_subdirectory_conflicts_in_own_put`).
It now reads the whole scope, and only when it meets an older file (`TestSubdirectoryThatWasRenamedWithinTheWorkingCopyIsAnEdit`).

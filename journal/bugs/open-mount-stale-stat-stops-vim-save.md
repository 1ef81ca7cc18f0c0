# Vim opens a file within 1 s of a listing and of another machine's save: it warns that the file has changed, and `vim -es` saves nothing

Status: open, and no fix has been tried. A model found it while it wrote a test with Vim. Its expected-failure test is `test/knownbugs/testdata/mount_stale_stat_stops_vim_save.py`.

Class: refusal (a false conflict in Vim; a scripted `vim -es` then exits with 0 and has saved nothing). Plain use, no fault. Promises: C18; the brief's P4. docs/mount.md permits the cause ("`stat` may be 1 s old").

Trigger: mount A lists or creates a file. Within 1 s, mount B saves it, and Vim starts on A.

Got (4 of 20 runs of a first version of TestCommandAndTools/Vim, and confirmed by strace): Vim's `stat` before its open has the old time, and its read has the new content. At `:w` the time differs, so it asks "The file has been changed since reading it". Nothing stored is lost.

Cause: the kernel answers `stat` from a name that a listing or a creation has cached. Only exact names would fix it (journal/mount-exact-names.md).

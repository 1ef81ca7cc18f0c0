# Vim took a save just after a listing for a conflict

Found by a model, while it wrote a test with Vim.

**How it showed.** `mount_stale_stat_stops_vim_save`: within 1 s of a listing and of another machine's save, Vim warned that the file had changed, and `vim -es` saved nothing.

**Cause.** The kernel answered Vim's first `stat` from the listing, and its open then got the new version.

**Fix.** The kernel still caches the name of a file, but not its attributes. The mount reads the name for the first 16 such files of a thread in a second, and answers the others from the listing. At first, one changed file used up that number (`mount_stat_after_listing_is_stale_for_second_file`). And `fstat` of a descriptor with `O_PATH`, which the kernel does not repeat, got `ESTALE` after a save in place (`mount_fstat_of_path_descriptor_is_refused_after_listing`). It now does so only if another file has the name.

**Rejected.** [Exact names](../mount-exact-names.md) make `ls -l` 70 times as slow. Answering lookups from the listing would also answer those of `O_EXCL` and of a rename's target, which FUSE does not mark.

**Test.** `TestFiles/StatAfterListing`, which failed before. `TestCommandAndTools/Vim` now lists before each edit.

**Cost.** `ls -l` makes 16 more quorum reads, and one more request to the mount for each file.

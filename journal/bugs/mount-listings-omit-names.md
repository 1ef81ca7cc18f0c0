# A mount's listings omitted names

Found by independent tests of the mount and of its limits, by models.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `mount_seekdir_skips_files_after_deletions`: after 48 deletions, `seekdir` skipped 48 other files | An offset before the current page was counted again in a new listing | An open directory keeps the names of its earlier pages | `TestFiles/SeekAfterDeletions` |
| Paths above 4,085 bytes were hidden, so `find` missed them and `rm -r` failed | Each name needed space for the suffix of a link | Only a new name does. Conditions omit paths that cannot exist | `TestFiles/LongestPaths` |

**Cost.** An open directory holds about 50 bytes and the name for each entry that was read.

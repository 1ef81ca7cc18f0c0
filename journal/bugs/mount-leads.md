# The outcome of the mount's untested cases

The authors and testers of earlier fixes, all models, had reported these without a test.

| Case | Outcome |
|---|---|
| A `chmod` makes an overlapping open stale | [Fixed](mount-mode-change-hides-save.md) |
| A cached read under a lock gives a false conflict | [Fixed](mount-cached-read-under-lock.md) |
| An `RWF_DSYNC` append above 1 MiB is saved in parts | [Fixed](mount-long-writev-append-is-split.md) |
| A full cache disk and a restart lose bases | [Fixed](mount-full-cache-loses-bases.md) |
| A full cache disk refuses each lock | [Fixed](mount-full-cache-refuses-locks.md) |
| Two mounts that change disjoint locked ranges at once conflict | [Open; a fix was reverted](open-mount-disjoint-ranges-conflict.md) |
| A direct read misses appends | Not run again. Such a read at the end of the file refreshes the size (`followAppends`) |
| `hidepid` has only a unit test | Tried once with `hidepid=2` and a mount without `CAP_SYS_PTRACE`: an outdated editor got its conflict, and a new process could save |
| The invalidation after a direct write on Linux 6.6 to 6.18 | Not tried, because no such kernel was available |
| Samba publishes a disconnected client's partial save | Not run again; the manual says so. The mount sees the same close as after a complete upload |
| A new empty file is published only after its `close` has returned | Not run again; the manual says so. FUSE does not mark the last close, and publishing at an earlier one would empty the target of each redirection |
| A read in progress sees two versions if a local append follows a remote overwrite | Not run; by reading it does, as the manual says that appends change an open file. Keeping the old version would stop `tail -f` at a truncated log |
| An editor's unrelated second read advances its base | Not run; it is the rule. No request tells that read from a reload |

**Seed 21 of the model test** failed in 1 of 4 runs, both before and after the fix of [the refused rename](mount-refused-rename-stores-marker.md). Seed 58 has failed in the same way. CI runs seeds 0 to 3.
Two renames of one unchanged file are refused, and the model expects a conflict copy for each. By reading, the mount makes only one while it keeps that file's node (`copiedStamp`). A refused rename keeps its source, so that loses nothing. The model is unchanged.

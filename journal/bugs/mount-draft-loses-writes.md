# A failed or late save dropped written bytes

Found by an independent review of the design, by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `mount_failed_conflict_copy_drops_edit`: a small edit of a large file was neither stored nor kept | The unchanged ranges of a conflict copy counted towards the 64 MiB that a draft retains | Only written bytes count, and the segments that have them are kept | `TestExportHasWritesAfterARewrite` |
| A mount that was suspended beyond the staging timeout failed a save whose bytes it had | A segment was never staged twice | A commit that is refused for expired content stages it again | `TestExpiredUploadIsRepeated` |
| `mount_synchronous_write_flag_is_ignored`: a write with `RWF_DSYNC` was not stored | The kernel sends no `FSYNC` after a direct write | The write saves the file | `TestConflicts/SynchronousWrite` |
| By reading: on Linux 6.6 to 6.18, a concurrent reader could cache the old pages of a direct write | Those kernels invalidate only before the write | The mount invalidates the range if the file has a reader | None: the tested kernel has the fix itself |

**Cost.** A draft can retain up to 256 MiB if its writes are scattered among rewritten ranges. A direct write beside a reader costs one notification.

**Not fixed at first.** An append of over 1 MiB with `RWF_DSYNC` is saved in several parts, because the mount cannot tell whether a remainder follows. Expired content in a data group fails like an outage of that group, so it is not staged again. It is kept locally.

**Since then.** The first remains only for a mount that may not trace its caller, which is [a known issue](open-mount-untraced-call-is-misjudged.md).
The second is fixed: `TestExpiredUploadIsRepeated/Spread` passes.

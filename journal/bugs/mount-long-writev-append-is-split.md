# Another mount's append landed inside one writev

Found by an independent test of the mount, by a model.


**How it showed.** `mount_long_writev_append_is_split`: records of one `writev` of 1,000 buffers each were torn. So were appends above 1 MiB with `RWF_DSYNC`.

**Cause.** The kernel sends a direct write as requests of at most 256 buffers or pages, and does not mark the last one. The mount recognized only splits by size, and saved after each request with `RWF_DSYNC`.

**Fix.** For an append of 256 bytes or more, the mount reads the call's length from `/proc/ID/syscall`, and for `writev` from the caller's memory. No save begins before all of it has arrived.

**Left.** That needs the permission to trace the caller. See [the open entry](open-mount-untraced-call-is-misjudged.md).

**Test.** `TestPrivilegedSetups/LongAppendCalls`, which failed before.

**Cost.** One read in `/proc` for each such append, and two for a `writev`.

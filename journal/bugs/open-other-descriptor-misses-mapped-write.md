# A lock's holder misses its mapped write through its other descriptor

Found by an independent test, by a model. Test: `testKnownBugOtherDescriptorMissesMappedWrite`.

**Symptom.** A process has opened a file before and after another mount's save, and locks it. Reads and mappings of one descriptor lack a mapped write through the other, until `msync` or the unlock. The same test found that `sendfile` missed an extension, [which is fixed](extension-misses-other-inode.md).

**Cause.** The descriptors have [two inodes](mount-locked-write-is-hidden-from-earlier-descriptor.md), each with its own pages. The kernel reports neither a mapping nor a store to one.

**Failed attempt.** Each direct read by the holder of an exclusive lock first invalidated its range in the other inodes, which writes their changed pages. Each case ran 10 times:

| Mapped write through | Read through the other descriptor | Right without it | Right with it |
|---|---|---|---|
| The earlier descriptor | `pread` | 0 | 10 |
| The later descriptor | `pread` | 0 | 0 |
| Either | A mapping | 0 | 0 |

The remaining reads come from the kernel's cache, and never reach the mount. The attempt also sends an invalidation for each read of a connection pool that maps nothing, and invalidations have [made the kernel keep a wrong size](mount-lock-leaves-earlier-size.md) before. That risk was not measured, but it would repair only one case in four, so it was not merged.

**Script.** `mount_locked_descriptors_do_not_share_writes`.

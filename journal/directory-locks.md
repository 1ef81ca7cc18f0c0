# Locks of directories are local

Two mounts both get `flock(LOCK_EX)` on one directory. No FUSE server can prevent or refuse that.

- `SYSCALL_DEFINE2(flock)` in `fs/locks.c` calls `f_op->flock` if the file has one, and otherwise `locks_lock_file_wait`, which is local.
- `fuse_dir_operations` in `fs/fuse/dir.c` has `llseek`, `read`, `iterate_shared`, `open`, `release`, `fsync` and the two `ioctl` calls. It has no `flock` and no `lock`, and `fuse_init_dir` assigns it to every directory, whatever the server negotiates.

`TestKnownBugLockOfADirectoryIsLocal` confirms it on the running kernel: the call succeeds while the mount's process is stopped.

| Option | Why not |
|---|---|
| Poll `/proc/locks` | The program already has the lock when it appears there, and a short lock never appears |
| Take a cluster lock at each `OPENDIR` | The request is the same as that of `ls`, so listings would exclude each other |
| Refuse `OPENDIR` | The same |

So the case belongs to the fault model. `fcntl` is not affected, because an exclusive range needs a descriptor that can write, and a directory has none.

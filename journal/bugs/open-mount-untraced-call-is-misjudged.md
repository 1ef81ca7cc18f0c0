# A mount may not trace its caller: a long writev can be torn, and mkdir can get ESTALE

Status: open. Its expected-failure test is `TestKnownBugUntracedCallIsMisjudged`. It is what remains of [the torn `writev`](mount-long-writev-append-is-split.md) and of [the refused `mkdir`](mount-mkdir-below-replaced-directory-is-stale.md).

Only `/proc/ID/syscall` says which call a request belongs to. A mount may read it as root, or for its own user's processes if `kernel.yama.ptrace_scope` is 0, and only within its PID namespace.

| Option without it | Why not |
|---|---|
| Treat each append of 256 bytes or more as incomplete | A program that logs such lines without a pause would never reach a known boundary, and another process's close would wait for it |
| Cached writes, which the kernel splits only at pages | It keeps their bytes at an offset that another mount's append changes |
| Answer the lookup of `mkdir` from the new directory | `rm -r` in the replaced working directory would delete the new one's files |
| Answer it with a node whose every use gets `ESTALE` | `cp` and `mv` open their target directory with `O_PATH`, which would then succeed with a useless descriptor |

# A mount may not trace its caller: a long writev can be torn, and mkdir can get ESTALE

Status: open. Its expected-failure test is `TestKnownBugUntracedCallIsMisjudged`. It is what remains of [the torn `writev`](mount-long-writev-append-is-split.md) and of [the refused `mkdir`](mount-mkdir-below-replaced-directory-is-stale.md).

Only `/proc/ID/syscall` says which call a request belongs to. A mount may read it as root, or for its own user's processes if `kernel.yama.ptrace_scope` is 0, and only within its PID namespace.

**The systemd unit** now has `CAP_SYS_PTRACE` and `CAP_DAC_READ_SEARCH`, which come close to root's access. `TestPrivilegedSetups/CapabilitiesOfUnit` fails without them. It gives them to a mount of user 0; the unit itself has not run under systemd.

**Any other mount** now takes an append of 256 bytes or more for incomplete, until its thread makes another call or 250 ms pass (`UntracedLongAppendCalls`, which failed before). A save waits for at most 1.5 s.
So a `writev` is still torn if its thread stalls, if it is repeated without a pause, if a read on that mount publishes it, or with `RWF_DSYNC`. The cost is that wait, for the close of another appender.

| Option without it | Why not |
|---|---|
| Treat each append of 256 bytes or more as incomplete, without a limit | A program that logs such lines without a pause would never reach a known boundary, and another process's close would wait for it |
| Cached writes, which the kernel splits only at pages | It keeps their bytes at an offset that another mount's append changes |
| Answer the lookup of `mkdir` from the new directory | `rm -r` in the replaced working directory would delete the new one's files |
| Answer it with a node whose every use gets `ESTALE` | `cp` and `mv` open their target directory with `O_PATH`, which would then succeed with a useless descriptor |

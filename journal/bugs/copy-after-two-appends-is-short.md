# A copy ended early after appends on two mounts

Found by seeds 30 and 38 of the mount's model test, in each of 3 runs.

**Symptom.** A mount appended to a file whose name the kernel had cached, just after another mount's append. A `sendfile` there then lacked as many bytes as the other mount had added, without an error.

**Cause.** [An open that finds another size is repeated](mount-copy-ends-at-cached-size.md), but only if it can read. The appender's open cleared `hasOutdatedSize` all the same, and the kernel added the append to its earlier size.

**Fix.** Only an open for reading clears the flag. Test: `testCopyAfterAppendsOfTwoMounts`, which failed before.

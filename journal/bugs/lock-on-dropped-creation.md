# A lock on a new file that was never stored excluded nobody

Found by a model that read the code for [another bug](locked-save-conflicts-after-quorum-loss.md).

**Symptom.** Two descriptors on a mount had opened a new file with `O_RDONLY|O_CREAT`, as `flock` does. One was closed while no save could succeed. The other then got an exclusive lock, although another mount held that of the same name.

**Cause.** The failed save dropped the edit. `publishName` stores only a file with an edit, so the lock was on an ID that no name had.

**Fix.** That lock gets `EIO`. The next open creates or finds the file. Test: `testDroppedCreationGetsNoLock`.

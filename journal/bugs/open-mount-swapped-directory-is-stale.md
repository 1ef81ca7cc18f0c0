# An open fails in a directory that is replaced twice during the call

Status: open. Found by an independent test of the mount, by a model. Its expected-failure test is `TestKnownBugOpenFailsInADirectoryThatIsSwappedTwice`.

**How it showed.** With swaps 200 ms apart, none of 9,956 opens got `ESTALE`. Without a pause, 3 of 3,821 did, and 541 got the `ENOENT` that two renames give on any file system.

**Cause.** A call in [a replaced directory](mount-directory-was-a-path.md) gets `ESTALE`, and the kernel repeats it only once.

**Left.** No fix was built. The mount would have to trust the lookups of the repetition, but FUSE does not say which call a lookup belongs to, and a wrong guess [opens an outdated file](mount-open-trusts-kernel-cache.md).

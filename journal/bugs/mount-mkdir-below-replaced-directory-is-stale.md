# mkdir got ESTALE just after its parent was replaced

Found by an independent test of the mount, by a model.


**How it showed.** `mount_mkdir_below_replaced_directory_is_stale`: within 1 s of another mount's replacement of `out`, `mkdir out/frames` got `ESTALE` instead of `EEXIST`.

**Cause.** A lookup in [a replaced directory](mount-directory-was-a-path.md) gets `ESTALE`, so that the kernel repeats the call. It repeats no `mkdir`, `symlink` or `mknod` whose last lookup has failed.

**Fix.** Before it gives that error, the mount reads the caller's system call from `/proc`. For the last name of such a call it answers `ENOENT`. The creation then gets `ESTALE`, and its repetition finds the name.

**Left.** That needs the permission to trace the caller. See [the open entry](open-mount-untraced-call-is-misjudged.md).

**Test.** `TestPrivilegedSetups/CreationBelowReplacedDirectory`, which failed before.

**Cost.** None outside that error.

# A copy missed an append that preceded its open

Found by an independent test of the mount, by a model.

**How it showed.** `mount_copy_after_remote_append_is_short`: within 1 s of a listing, Go's `io.Copy` and `sendfile` ended at the size from before another mount's append.

**Cause.** Those calls end at the kernel's size without a request, and the reply to an open has no attributes.

**Fix.** An open that finds another size than the mount has last shown is repeated by the kernel, whose lookup sets the size.

**Test.** `TestFiles/CopyAfterRemoteAppend`, which failed before.

**Cost.** One more read for such an open.

# A second user's overwrite was refused, without a conflict copy

Found by an independent test of the mount, by a model.


**How it showed.** Since [unsaved bytes belong to one user](mount-users-share-edit.md), a second user who overwrote a file without `O_TRUNC`, as Samba does, got `ESTALE` at the write. The manual promises a conflict at the later close, with both saves kept.
In `mount_other_user_cannot_open_redirected_output`, a command under `sudo` could not open `/dev/stdout`, and its output was stored nowhere.

**Cause.** A node had one edit, and the kernel gives an open handle, or one that is opened through `/proc/self/fd`, no other node.

**Fix.** A node can have branches: further nodes that the kernel does not know, each with its own edit (internal/mount/branches.go).

- The kernel's pages stay with the first node, so a handle on a branch needs direct I/O. Whoever opens a file for writing beside another user's writable handle gets that.
- If the user who writes second has opened first, and so uses the pages, the other user's edit moves to the branch instead.
- `fstat`, `fchmod` and `futimens` name no handle, so the user selects the node. The kernel caches no size meanwhile.
- A user who had only truncated the shared edit keeps that truncation for their own save. Before, their conflict copy had the tail of the other's save.
- A change that follows a read of the other user's unsaved bytes never replaces the file, and neither does a mapped write on a branch.

**Failed attempt.** The first version dropped the kernel's pages after each move. That runs in the background, and makes the kernel ignore a concurrent reply with attributes, so `lseek` to the end gave the other user's size.
Now it happens only if the kernel has read the moved edit.

**Left.** The write is still refused before Linux 6.6, if the same user has already added bytes to the other's edit by an append or under a common lock, or if the edit that would have to move was written under a lock.
The append and the edit under a lock still show, and are a known issue (`testKnownBugSecondUserIsRefusedAtTheWrite`).

**Test.** `TestPrivilegedSetups`: `OverwritesOfTwoUsers`, `PatchOfUnsavedContent`, `RedirectedOutput`, `EditOfOneUser`, `TruncationByAnotherUser` and `Samba` failed before.

**Cost.** Each read through the second user's writable handle is a request. After an overlap, a rename of the file no longer takes the open handles along, so their saves become conflict copies.

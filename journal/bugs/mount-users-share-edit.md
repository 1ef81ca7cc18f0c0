# Two users of one mount shared an edit

Found by an independent test of the mount, by a model.

**How it showed.** `mount_samba_overwrites_mix` and `mount_two_users_overwrites_mix`: two overwrites without `O_TRUNC` both succeeded, and stored a mixture.
`mount_other_users_save_advances_open_handle`: an editor that kept its file open replaced another user's save.

**Cause.** Only an open with `O_TRUNC` separated users, and a save advanced every handle of its node.

**Fix.** Unsaved bytes belong to the user who wrote them. Another user's change gets `ESTALE`, and so do all later ones of that handle. A save advances only its user's handles; the others must read again.
Appends and mappings are exempt, and so are processes that lock a file which the last writer had locked: the users of an SQLite database in WAL mode write to one unsaved log in turn.

The first version of this fix advanced every handle that had changed the saved edit. A user who had only truncated the file then wrote over the other's save.

A second edit for the same node was rejected. The kernel keeps one size and one set of pages for all handles, so each writer would read the other's bytes.
A node of its own needs the kernel to repeat the lookup, which it cannot for a handle that is already open, or for Samba's `O_PATH` descriptors.

**Test.** `TestPrivilegedSetups/EditOfOneUser`, `TruncationByAnotherUser` and `SaveByAnotherUser`.

**Cost.** The second user got the error at the write, and no conflict copy, until [branches](mount-second-user-is-refused.md) gave each an edit after all. Two users cannot write separate ranges of one file at once without locks, as on two mounts.

# An open missed another mount's append

`TestCommandAndTools/Git` failed on an idle machine, where its steps fit into one second. A listing lets the kernel cache a file's size for 1 s.
An open in that second read the longer version, and kept the node, because an append changes no existing page. But the reply to `OPEN` has no attributes, so the kernel still ended reads at the old size.

Such an open now invalidates the kernel's attributes. `TestOverlaps/OpenAfterListingAndAppend` failed before that.
Git takes the size from `lstat` before the open, and that may be 1 s old, so its test now waits until `lstat` shows the append.

A search for other uses of cached names found a second case: after a listing, the kernel followed a symbolic link that another mount had just replaced, and opened its earlier target.
The names of links are no longer cached. `TestReads/ReplacedLink` failed before that.

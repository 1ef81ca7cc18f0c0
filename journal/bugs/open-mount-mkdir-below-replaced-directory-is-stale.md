# Another mount has just replaced a parent directory: `mkdir` gets `ESTALE` for a second

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/mount_mkdir_below_replaced_directory_is_stale.py`.

Class: refusal (minor; for 1 s). **A regression: ddfcc8e passes.** Promise: MT10, and docs/mount.md, by which only calls in a working or open directory get this `ESTALE`.

Trigger: another mount replaces `out`, and within 1 s of a use of that name this one calls `mkdir out/frames`, which exists. Programs that accept only `EEXIST` fail. Two mounts that each loop over `makedirs`, a save, `unlink` and `rmdir` in one tree got `ESTALE` in 3 of 400 rounds (once at the open), and in 0 of 554 on ddfcc8e.

Cause: `confirmParent` (internal/mount/directories.go) spares only an absent name the `errOutdatedNode` of its lookup, which the kernel does not repeat for `mkdir`.

Idea: within the same 2 s, answer the lookup of a present name from the successor too, without caching it.

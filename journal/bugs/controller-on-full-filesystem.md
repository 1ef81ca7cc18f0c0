# A controller on a full filesystem exited, and then discarded its state

The exit was a known issue, from a model's reading of the code. A run with the data directories on full filesystems showed the rest.

**How it showed.** One full controller exited 3 times, set its intact state aside as damaged, and then had its member replaced 10 times a second. No acknowledged creation was lost.

**Cause.** A failed write of `positions.json` ended the process. At the next start, etcd could not preallocate its log, and every failed start counted as damage.

**Fix.** That error restarts the member within the process. A start waits for 80 MiB of free space, and a rejoin is not requested without them.
In the same run, with one and then with all three filesystems full, no process exited and no state was set aside. All resumed once the space was freed.

**Tests.** `TestControllerOnAFullFilesystemWaitsWithItsState`, `TestControllerOnAFullFilesystemDoesNotRequestARejoin`. Only the run above covers the restart within the process.

An independent test of this fix, by a model, found that exhausted inodes passed the check (`control_exhausted_inodes_discard_controller_state`).
They now count as a full filesystem: `TestFilesystemWithoutFreeInodesCountsAsFull`.

**Cost.** A controller does not start with less than 80 MiB or 32 inodes free.

**What remains.** By reading, etcd ends the process if its own write fails first. The next start then waits.

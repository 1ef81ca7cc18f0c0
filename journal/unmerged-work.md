# What was kept of an unmerged change

A change of 31,000 lines on top of the format 2 release failed CI, on [a port collision](bugs/test-port-collision.md). It mixed features, speed work and
bug fixes, and it changed format 2, which had been released meanwhile.

Removing the features from it would have left their changes of the format and the protocol to be found one by one. So the work restarted from the release,
and each fix was ported or rewritten, with a test.

| Bug that the change had found | Outcome |
|---|---|
| A node that left a group and returned answered reads as a voter | Fixed |
| Two restores of a prefix were acknowledged without confirming their holders | Fixed |
| A forced recovery confirmed outdated groups; controllers with a recent old state answered "not found" | Fixed; the second by another rule |
| `discard-group` deleted a group whose sixth member had just been heard | Fixed |
| `--lost-file-timeout` destroyed a version too early | Fixed |
| `DeleteObjects` was refused halfway | Fixed. It also happened without that change's admission control |
| Homes preempted each other when rounds were slow | [Fixed](bugs/writes-give-up-with-a-quorum.md) |
| Nodes exited or hung without space, inodes or descriptors; compaction began too late | Fixed |
| A failed accept disabled a controller's peer port | Fixed |
| Stalled downloads exhausted a gateway's memory | Fixed, without the `--memory` budget |
| A controller exits on a full filesystem, or without descriptors | Fixed later, for [space](bugs/controller-on-full-filesystem.md) and for [descriptors](bugs/idle-connections-stop-controller.md) |
| A down member stops pruning | Left: that fix changes the replicated state and the wire |
| `log PATH` reads the whole history; deletions and releases of large blobs are slow | Left, as speed work |

The tests that open clusters killed under load were kept too.

Left out as features or speed work: group splits, balancing by bytes, usage lists, wide batches, one-round staging, admission control, ranged reads, the cache of
large files, direct index lookups, the soak test, and the additions to the load generator.

# Proof that a pruned history has a batch

Status: adopted

## Problem

A node that has left a slot erases its replica once the members have its last committed batch. If they had pruned that version, the check accepted "pruned" as proof.
Members with another history, as after a restore of old disks, could thus make the node erase the only copy of its own.

## Options

| Option | Result |
|---|---|
| Never release after a prune | Safe, but each node that returns after the retention needs an admin's `discard-group`. |
| Keep the hash of each version | Exact, at 32 bytes for each batch, forever. |
| Keep the first version and hash of each epoch | Misses a fork within an epoch, as when the members return to earlier images. |
| Keep the ballot of each run of batches | Adopted. |

Only the last was built. A ballot has a random coordinator ID, and its coordinator creates one chain of batches. A history that has a batch of that ballot at or after the node's version
therefore has the node's batch. `TestPrunedHistoryReleasesOnlyItsOwnLineage` forks within an epoch, and releases three ancestors but not the fork.

A prune writes the entry, so a save does no further work. It costs one key for each change of ballot, and the last 16,384 of each epoch remain. A gateway keeps its ballot across saves;
the worst case is one key for each save, by short-lived clients without a gateway. Each key replaces a larger batch record.

## Limits

- Versions that were pruned before format 3 have no entry. A node that returns with one keeps its data, and reports `unknown_group`.
- A tentative batch after a matching head is erased once the members have decided its version. They may have rolled it back without seeing it, which is correct unless four of them lost it.

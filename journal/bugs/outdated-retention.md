# A prune used an outdated retention

Found by an independent test of storage, by a model (`storage_prune_ignores_raised_retention`).

**Symptom.** After `--retention 720h` was acknowledged, a version was pruned by the earlier 20 s. It needed no fault.

**Cause.** The pruning member used its own state, which can lag, and nothing checked the prune when it was applied.

**Fix.** The prune carries the version from which it took the retention. A member refuses a new batch with such a prune if any later batch sets the retention.
That depends only on the history, so all members refuse. The coordinator then fails the prune alone, and sends the other writes under a new ballot.

**Rejected.** Catching up first leaves the time between the check and the commit. A new kind of condition would break clients of the previous release, which parse tails, so a condition that always holds carries the version.
`KnownVersion` was tried as the carrier, but routers raise it. `StatusInvalid` was tried as the refusal; the simulator rightly treats that as a defect of the sender.

**Tests.** `TestPruneWithOutdatedRetentionIsRefused`, `TestRefusedPruneDoesNotDelayWritesOfItsBatch`.

**Cost.** A member reads the records since that version for each prune. A refusal costs one ballot. During an upgrade the rule holds once five members have it, because a recovery keeps a batch that six hold.

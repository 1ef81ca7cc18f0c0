# A prune was repeated without end behind an undecided change of the retention

Found by the simulator (`TestPrunesPastFullMembers`, seed 390). It needs no full member, and was not run on real processes.

**Symptom.** The change stayed tentative, and the idle allocation was never pruned.

**Cause.** The prune's recovery sent the kept change and the prune in one `Accept`, which the members refuse. Each attempt also postponed their own recovery.

**Fix.** After a failed prune, the collector gets the next version decided before it tries again.

**Test.** `TestRefusedPruneDecidesTheAbandonedChangeOfTheRetention`.

**Cost.** A failed prune can add an empty version.

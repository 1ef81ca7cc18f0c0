# Two forced recoveries issued the same IDs

Found by a model's reading of the code, and then reproduced with controllers in one process.

**How it showed.** One backup was restored and forced twice, without any node. Both times the first new group got ID 200001. By reading, a later recovery would keep only one of two such groups.

**Cause.** The gap was fixed. Recoveries without a force hear a common node, and forced ones need not.

**Fix.** A force also skips a random number of up to 2,000,000 IDs. Without a shared witness or a trusted clock, only chance can separate them: with 1,000 new groups each, about 1 pair of such recoveries in 1,000 overlaps.

**Test.** `TestTwoForcedRecoveriesOfOneBackupIssueDifferentGroupIDs`.

**Cost.** IDs have up to 7 digits after a force.

**What remains.** The chance (`TestKnownBugTwoForcesCanSkipToTheSameID`). No fix is possible within 32-bit IDs, because both recoveries have the same inputs.

# An image from before the first node kept the keys of a revoked key

Found by a model, and listed as `TestKnownBugImageFromBeforeTheFirstNodeKeepsTheKeysOfARevokedKey`.

**Cause.** A state without nodes needs no verifier, so it accepts all its admin keys. It has the nodes' origin, so nothing marked the keys that were created on it.

**Fix.** The state cannot tell which of its keys are later than the image, but the nodes can: they have all the earlier ones. So the recovery of a state without nodes marks every key as provisional, and a node's copy clears the mark.
If a node knows one of the state's admin keys as revoked, the keys that are still marked are revoked. The header now has the serial of the mark, because a restore may precede that recovery.

**Tests.** `TestImageFromBeforeTheFirstNodeKeepsNoKeyOfARevokedKey`, and the mutants `key-of-an-image-lasts` and `valid-key-of-an-image-is-revoked`.

**Cost.** An optional field in the header. A key does not record its creator, so one that a valid admin key creates on such an image is revoked too.

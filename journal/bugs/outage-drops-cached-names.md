# A gateway forgot the names that were in use at the end of an outage

Found by an independent test of the operator's tools, by a model.

**How it showed.** `recovery_repeated_outage_drops_known_names`: in the third outage of the controllers, 37 to 39 of 40 known buckets returned 503.

**Cause.** A full map expires all names. A lookup that was running then counted as invalidated, so its success deleted the name, and its fallback too.

**Fix.** The result of such a lookup is kept as the fallback. An invalidation of the name itself still drops it.

**Test.** `TestLookupThatRacesExpiryRemainsAsAFallback`.

**Cost.** None.

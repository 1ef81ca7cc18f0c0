# A PUT that arrived gradually at a paused gateway undid a deletion

Found by an independent test of the fix, by a model.

**How it showed.** `s3_put_at_paused_gateway_misses_deletion`.

**Cause.** [The first fix](gradual-arrival-at-paused-gateway.md) looked only for a newer file.

**Fix.** A write to an absent path also takes the uncertain base version, so the members check their record of deletions.

**Test.** `TestS3/gradual-arrival`.

**Cost.** Such a write gets 503 instead of 409 for a creation that overlaps it.

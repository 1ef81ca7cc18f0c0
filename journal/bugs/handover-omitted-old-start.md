# A handover omitted the start of an old local attempt

New with [the separate map for handed-over attempts](large-handover-evicted-attempts.md). Found by [an independent test](../tests/last-fixes.md), by a model: `s3_handover_omits_old_local_attempt`.

**How it showed.** A call had failed at two gateways, which then stopped in order, the first one over 2 minutes after its attempt. The third attempt replaced a save from between the first two.

**Cause.** `listFailedAttempts` applied the age limit to each map, so it listed only the later attempt's start.

**Fix.** Each listed attempt has the earliest start that the gateway knows. The tester proposed it, and its script passed with it once. No further tester has tried it.

**Test.** `TestHandoverKeepsTheStartOfAnExpiredLocalAttempt`.

**Cost.** One more lookup for each attempt at a stop.

# A takeover gave a false conflict

Status: current

**Found by** an independent test, by a model: `record_takeover_gives_false_conflict`. A put conflicted with one that had been acknowledged 200 ms before it began, without any fault.

**Cause.** A recovery kept two batches. Its first round decided only the one that a certificate covered. A write that began before the second round took that decision for its base version, although the earlier ballot had acknowledged both.

**Fix.** A ballot's own decisions date a write only once they include every kept batch. Until then, the members' logs do.

The simulator showed the opposite error nearby. A write that waited for a later batch kept its first base version, although further replies to `Prepare` had since shown that version to be unacknowledged. It now takes the better one.

**Tests.** `TestWriteDuringARecoveryFollowsTheAcknowledgedKeptBatches`, with the mutant `base-omits-kept-batches`, and seed 3 of `TestSeveralGroups`. **Cost.** None.

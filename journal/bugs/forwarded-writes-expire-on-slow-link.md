# `put -r` over a slow link failed beside another writer

Status: current

Found by the recorded check, by a model: `record_put_tree_fails_beside_another_writer`, at 10 to 50 Mbit/s.

**Cause.** The client forwarded 256 writes before it had a reading of the gateway's clock. Each crossed the link with its payload, only to be refused for its date after up to 12 s. The write's deadline had passed by then.

**Fix.** The time of an attempt that a home refuses for its date or version does not count. A write with over 8 KiB of payload waits for the reading of a probe instead of that refusal.

**Tests.** `TestLateRefusalOfAnUndatedWriteLeavesItsTime` and `TestOriginSendsNoLargeUndatedPayload`. The script passes.

**Cost.** Without a quorum, the refusal comes later by the time of such an attempt.

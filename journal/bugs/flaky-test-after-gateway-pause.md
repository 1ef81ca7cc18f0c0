# A gateway's pause in one test failed the next

Status: the test is fixed, and the refusal is part of a known issue

Found by a model, in a run of `TestS3`.

**How it showed.** `TestS3/reused-invocation` got 500 for a put of a key that it had just deleted. In a loop with the two tests before it, it failed in 6 of 31 rounds.

**Cause.** `TestS3/gradual-arrival` pauses the gateway. A request of several packets that arrives within 50 ms after a pause may have begun in it, so a recent deletion of its key refuses it.

**Fix.** A test that has paused a process now ends 60 ms later. No assertion changed. The README's row on a paused gateway names the 50 ms.

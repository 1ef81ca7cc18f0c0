# A write kept a stale known version after a probe

Found by a model's reading during [an independent test](../tests/node-fixes.md). It was not seen on real processes.

**Cause.** An origin that lacks its home's clock sends a probe in place of a large write, and took the reply for a refusal. That reply has no known version, but the write then forbade the home to refuse its own.
A stale write so reached the members, which costs a batch, and leaves its outcome to a search of the log if the answer is lost.

**Fix.** The reply to a probe no longer uses up the home's refusal.

**Test.** `TestHomeMayRefuseTheVersionAfterAProbe`.

**Cost.** If the home then refuses the version, the payload is sent twice.

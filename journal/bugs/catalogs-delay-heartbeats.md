# After a restart of the controllers, running nodes counted as down

Found by an independent test of the operator's tools, by a model. It is a regression of [an earlier fix](old-state-trusted-early.md).

**How it showed.** `status_unavailable_while_nodes_submit_catalogs`: with 80,000 allocations, the status was `unavailable` 7 to 9 s after the restart, although no request failed.

**Cause.** Each node sent its whole catalog through the single writer, and its heartbeats waited for that.

**Fix.** The reply to a node's first submission has the digest of each of its groups. The node sends only the groups whose digests differ.

**Test.** `TestNodeSubmitsOnlyTheCatalogsWhoseDigestsDiffer`.

**Cost.** That reply grows by a digest for each group. With a node or controller of an earlier release, the whole catalog is sent.

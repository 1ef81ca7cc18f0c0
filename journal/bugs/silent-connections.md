# Downloads failed for 22 s after connections were silently dropped

Status: current

Found by an independent test of the clients, by a model.

**Symptom.** A packet filter dropped a gateway's established connections to the nodes, and passed new ones. GETs of a 4 MiB file failed for 22 s, and those of a small file for 5 s.

**Cause.** Each connection needed its own timeout, which is 15 s for a transfer's, and which began only at its next use.

**Fix.** The timeout of the foreground connection also closes the idle and stalled connections to that peer, unless the link is congested. Both sizes then failed for about 5.5 s, in one run.

**Test.** `TestSilentForegroundConnectionClosesIdleOnes`.

**Cost.** The transfers to a paused node end after 5 s instead of 15 s, and need new handshakes.

**Open.** Requests still fail for those 5 s, or for 15 s if only a transfer's connection is dropped (`TestKnownBugSilentConnectionIsNotRedialedBeforeItsTimeout`).
An earlier redial would also abandon the connections to busy nodes, and was not built.

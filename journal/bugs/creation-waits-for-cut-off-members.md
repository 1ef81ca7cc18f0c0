# A creation waited for members that were cut off

Found by [an independent test](../tests/recorded-check.md), by a model. It is a regression of [the rule for recorders](recorders-and-verifiers.md).

**How it showed.** With 5 nodes cut off, `CreateAllocation` took 8 to 9 s to end, instead of at most 5 s.

**Cause.** After 4 s, the client kept waiting for each member that its map showed as up. The controllers need seconds to mark a silent node as down, and never do if only the client is cut off from it.

**Fix.** A member gets the longer wait only if it has also answered a ping in the last 3 s.

**Tests.** `TestNamingEndsOnlyAfterALongSilence`, and a mutant. With 5 nodes paused, the command took 4.1 s instead of 5.4 s, in one run of each.

**Cost.** A creation beside four members that pause for over 3 s has an unknown outcome. Members that answer pings and whose disks hang still delay that answer by up to 20 s.

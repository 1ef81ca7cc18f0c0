# The first write to a paused home replaced a later save

Status: current

**Found by** an independent test, by a model, and listed as `TestKnownBugFirstWriteToAPausedHomeReplacesLaterSave`. The step of the wall clock was found by reading.

**Cause.** An origin dates a forwarded write by its home's clock, which it learns from replies. Before the first reply, and after a restart of the home, the home took the write's arrival for its start.
A bound that was too high had the same effect: after a late reply, after a long time without one, and after a forward step of the origin's wall clock, which it must take for a suspension.

**Fix.** A home refuses a write that its own clock does not date. The refusal has a reading, and only an origin that still waits repeats the write. An origin omits a bound that may be over 250 ms too high.
The refusal has the class of `ErrVersionBehind`, after which earlier releases repeat the write too, so the wire version stays. A lower bound instead would have caused false conflicts.

A home of the format 3 release refuses nothing, which a model found by reading. So below cluster version 4, an origin sends a probe in place of an undated write (`TestOriginSendsNoUndatedWriteBeforeClusterVersion4`).
If such a home restarts with that release, it still takes the arrival of each origin's next write for its start.

**Tests.** `TestHomeRefusesAWriteThatItsClockDoesNotDate`, `TestBoundOfHomeClockIsImpreciseAfterADelayOrAStep`, `TestOriginSendsAnImpreciseDateOnlyAfterARefusal`, and their mutants.

**Cost.** One round trip for the first write between two processes, and after two minutes without a reply. A link with a round trip above 250 ms carries each forwarded write twice.

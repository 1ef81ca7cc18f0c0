# The first write to a paused home replaced a later save

Status: current

An origin dates a forwarded write by its home's clock, which it learns from replies. Before the first reply, and after a restart of the home, the write had no date, and the home took its arrival for its start.

**Fix.** A home refuses a write that its own clock does not date. The refusal has a reading, and only an origin that still waits repeats the write. That costs one round trip for each pair of processes.

The same loss was possible with a reading that is too imprecise: the reply of a home that was paused for 10 s gives a bound that is 10 s too high, and an hour without a reply allows 7 s of drift.
So an origin omits a bound that may be over 250 ms too high. A link with a longer round trip therefore sends each forwarded write twice. A lower bound instead would have caused false conflicts.

The gateway's check for a body that arrived during a pause had a deadline of 20 ms, after which a read fails although data is there. It now reads without waiting and without a deadline.

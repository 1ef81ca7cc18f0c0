# A read at a time returned a later write

Status: current

Found by an independent test of open leads, by a model (`leads_read_at_time_shows_later_write`).

**Symptom.** About 0.7% of the writes were dated before their calls, by up to 66 ms.

**Cause.** The coordinator compared a fresh wall time with the older monotonic time of its event. A correct clock then looked ahead, and the batch got the members' lower bound.

**Fix.** It reads the monotonic clock before and after the wall clock, and accepts any offset between the two. The script then found no early write among 36,609.

**Test.** `TestBatchIsNotDatedBeforeItsCreation`.

**Cost.** Two clock readings for each batch.

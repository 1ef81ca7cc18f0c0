# A canceled merge of access keys had a data race

Status: current

**Found by** a model, in a run of the controllers' tests with `-race`. The report failed the seven tests that were running.

**Cause.** A write to the controllers' state returns when its request is canceled, while its function may still run. That of `mergeShards` sets the loop's variable, which Go copies at the end of each iteration, before the condition sees the error.
The copy was never used, so no answer was wrong.

**Fix.** The loop returns at the error. By reading, no other caller of the writer uses a captured variable after an error.

**Test.** None was added, because the cancellation must fall within one function of the writer. With a temporary timeout and a delay there, a run of two existing tests reported the race before the fix, and not after it.

**Cost.** None.

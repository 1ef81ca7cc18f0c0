# A fault test that stopped early reported thousands of lost writes

Status: current

Found by an independent test, by a model, in a failure of [`TestMountsKeepSavesUnderFaults`](prunes-stall-members.md).

**Cause.** After a failed step the injector skipped the final reads, and the checker took a mounted file without one for empty. A later read-back of the same disks found nothing lost.

**Fix.** The read-back records when it has ended for an allocation's mounted files. Only then is a file without a final read absent, and its saves lost.
Otherwise the checker reports one violation, "the run stopped before its final reads ended", with the number of unread paths.
After a failed step, the injector heals its faults and makes the final reads on all nodes, so a failed run still shows a real loss.

**Test.** `TestRunWithoutFinalReadsIsIncompleteAndShowsNoLoss`, `TestMountRules`.

# A large handover evicted the receiver's own attempts

Status: fixed

A tester, a model, found it with boto3 on separate processes. It was a regression from [an earlier fix](delayed-handover-replaced-save.md).

**How it showed.** A gateway refused over 131,072 writes in 2 minutes, and stopped in order. Its peer then forgot a first attempt that it had refused itself, and the repetition replaced a later save with the same access key.

**Cause.** Handed-over attempts shared one bounded map with the receiver's own. A large handover is slow, so it is repeated, and each pass rotated that map.

**Fix.** They have a separate map. A failed local attempt still replaces the entry with its ID. A handover lists the local attempts last, and its maximum length is unchanged.

**Tests.** `TestLargeHandoverEvictsNoLocalAttempt` and `TestOnlyAFirstAttemptReplacesAHandedOverStart`.

**Cost.** A second map of at most 262,144 entries. A handover of that order can still evict handed-over attempts, its own included. Their repetitions then have only the rules for a lost attempt.

**Script.** `s3_large_handover_evicts_start_of_call`.

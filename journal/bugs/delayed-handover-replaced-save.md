# A delayed handover let a repetition replace another access key's save

Status: fixed

A tester, a model, found it with boto3 on separate processes, in a test of [the handover](repetition-of-lost-attempt.md). It was a regression of that change.

**How it showed.** A gateway stopped in order while its only peer was paused for 5 s. The repetition at that peer replaced a colleague's save, in 5 of 5 runs.

**Cause.** The receiver subtracts an attempt's age from the time of receipt, so the start is late by the delay. It also counted as the known first attempt, which disabled the rule for other access keys.

**Fix.** A handed-over start never counts as that of a first attempt. It can lower the base version, and the rules for a lost attempt apply in addition. Nor does it shorten the uncertain period of a paused gateway, which has no test of its own.
The sender computes the ages for each try, and repeats a handover whose round trip took over 100 ms. Sending the wall-clock start was not built: a clock that is behind would cause false conflicts.

**Test.** `TestRecentAttemptsAreHandedOn`.

**Cost.** A handed-over call gets 500 for another access key's save of the preceding 2 minutes, as it did before handovers existed. A peer that is over 100 ms away delays the exit by 2 s.
If no try is prompt, a change with the same access key within the delay is [still unprotected](open-gaps-of-lost-attempts.md).

**Script.** `s3_delayed_handover_replaces_colleagues_save`.

# A repeated overwrite was refused in a busy bucket

Found by an independent test of the fix, by a model.

**How it showed.** `s3_repetition_in_busy_bucket_is_refused`: after a connection dropped at 15 s, all four repetitions got 500, although nobody else wrote that key. [The fix of repetitions](repetition-began-anew.md) had caused it.

**Cause.** The repetition took its first attempt's start time, which the members' logs no longer reached, and so had an uncertain base version.

**Fix.** A remembered start counts only while the members can resolve it. The marks, which are exact, apply in any case. Reading the base version at each refusal was rejected, because it adds load to an overloaded gateway.

**Test.** `TestRepetitionOutlastsTheLogsOfTheMembers`.

**Cost.** One read for each repetition at the same gateway. Without marks, a call that outlasts the logs began anew, until [a later fix](repetition-at-another-gateway.md).

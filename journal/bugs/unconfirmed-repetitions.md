# A repeated completion and a prefix restore were acknowledged without 7 holders

Status: current

Found by an independent test of the S3 gateway, by a model (`s3_repeated_completion_acknowledges_unreadable_object`). The simulator found the restores.

**Symptom.** A repeated CompleteMultipartUpload got 200 with 6 fragments, and one more loss made the object unreadable. The restore of a prefix made unconfirmed content current.

**Cause.** The gateway answered a repetition from the file's metadata. A restore confirmed only the files that its listing showed as changed, but also restored those that changed later, or returned the result of an earlier attempt.

**Fix.** `ConfirmFile` precedes the answer to a repetition. A restore that needed a listing confirms the restored files again after its commit. A failure is an unknown outcome.

**Alternatives.** A condition on the restored files would refuse without a change, but needs a new format.

**Test.** `TestCopyCommitsOnlyConfirmedContent`, and the scenario `prepareOverlappedRestore` of the simulator.

**The simulator's check.** It now counts confirmations between a prefix restore's commit and its acknowledgement, as it did for a repeated copy. The promise is 7 holders at the acknowledgement,
and those replies are newer evidence of it than the ones before the commit. Each restored stripe still needs 7 replies of one epoch. Without the second confirmation, `TestSchedules` fails under this check.

**Cost.** While fewer than 7 members are complete, a prefix restore lists and checks twice.

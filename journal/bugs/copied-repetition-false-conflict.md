# A proxy's copy of a repetition got a false conflict

Found by an independent test of the fix, by a model.

**How it showed.** `s3_proxy_copy_of_repetition_gets_false_conflict`. [The marks of a call's start](repetition-began-anew.md) had caused it.

**Cause.** A search for the overlap mark leaves one. The attempt number told it from a true mark, but a proxy repeats that number.

**Fix.** A search first leaves a third mark, and only an overlap mark that precedes it counts.

**Test.** `TestS3/copied-repetition`.

**Cost.** One more version for each repeated PutObject or CopyObject.

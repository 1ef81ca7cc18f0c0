# A write key could replace committed fragments

Found by a review, by a model.

**Symptom and cause.** A fragment's checksum needs no secret. `Stage` and `Accept` overwrote whatever had the blob's ID, and a batch could name an existing inline blob without counting the reference.

**Fix.** A member never replaces an intact fragment. It refuses a new batch that reuses the ID of an inline blob, or names one as staged.

**Test.** `TestWriteKeyCannotReplaceCommittedFragment`.

**Cost.** One lookup for each inline blob, which the key filter usually answers, and one read for a repeated fragment.

**Limit.** Clients coordinate, so a modified one can still give a member wrong bytes for a fragment that it lacks, commit batches without a quorum, and name another author.

# An intact pack was logged as damaged after a power cut

Found by a model, during [work that was not merged](../unmerged-work.md).

**Symptom.** A compaction logged `segment is damaged` on a healthy disk. No data was affected.

**Cause.** The seal that ends a pack is synced only when the pack is closed. A power cut before that leaves a pack whose fragments are all intact, but which ends without a seal, or with a torn frame.

**Fix.** The compaction still looks up such a pack's fragments in the index. It logs damage only if that finds a live fragment which the valid frames did not contain. Read errors, and invalid frames of log segments, are logged as before.

**Test.** `TestPackWithoutASealIsNotLoggedAsDamaged`.

**Cost.** Damage that is followed only by dead fragments of a pack is no longer logged.

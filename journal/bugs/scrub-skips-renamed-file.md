# The scrub skipped a file that was renamed behind its cursor

Found in a review by a model, and reproduced in a package test.

**Symptom.** A pass finished without reading a damaged fragment.

**Cause.** The scan finds a renamed file under its earlier name, among the superseded files. A prune during the scan removed that name.

**Fix.** If the horizon has advanced, the scan of an allocation ends with the references that were written since it began, listed at one instant.

**Test.** `TestScrubCoversFileThatIsRenamedBehindItsCursor`.

**Cost.** One more scan of that allocation's keys, and its new files may be read twice.

## Damage of a file that was renamed again

An independent test by a model (`node_scrub_drops_damage_of_renamed_files`) renamed directories twice a second. The scrub reported 54 of 154 damaged fragments, and left 18.

**Cause.** Damage was recorded only if the reference under which it was found still existed. Otherwise one search looked for a new reference, which could be outdated too. The scrub neither counted nor awaited that search.

**Fix.** A damaged fragment is recorded whatever its present reference is. The commit that releases a blob deletes its fragments, so one that is still stored is still needed. The script then reported all damage, and left none.

**Tests.** `TestScrubReplacesDamageOfFilesThatAreRenamedRepeatedly` fails without the fix. `TestDamageOfAReleasedBlobIsNotRecorded` covers released blobs.

**Cost.** One more read of a key for each damaged fragment.

**Limit.** A fragment that is absent without a record is still found only under an existing reference.

**Open.** The scan reads a blob for each retained name, so it does not end while renames add names faster (`TestKnownBugScrubDoesNotEndWhileRenamesOutpaceIt`). No fix tried:
skipping the new names would still scan their keys, and would miss an upload that is completed and overwritten during the pass.

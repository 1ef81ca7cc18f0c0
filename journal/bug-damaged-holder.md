# A damaged staged fragment counted as a holder

Found by an independent test of the core, by a model (`core_damaged_fragment_counts_as_holder`).

**Symptom.** With three nodes down, an upload was acknowledged with six intact fragments of a stripe, and did not survive one loss.

**Cause.** `CheckStripes` read only the index.

**Fix.** While three members are down or silent, the confirmation makes the members verify the staged fragments, 64 stripes for each request. One that fails is rebuilt.
An empty last range asks for that, so the encoding is unchanged. Fetching the fragments instead would have sent the file over the network again.

**Test.** `TestConfirmationBySevenMembersReplacesDamagedFragment`.

**Cost.** In that state, each member reads its part of an upload once more. Not measured.

**Limit.** Committed content that a copy, restore or completion shares is not read again. The scrub covers it.

# A revocation by name answered that the key may be revoked

Found by a model: `access_repeated_revocation_is_not_found`, a script of [work that was not merged](../unmerged-work.md).

**The listed bug does not exist.** Only that work revoked keys by name. Here the first command fails too, and the script took the word "unknown" in its error for an unknown outcome.

**What did show.** That error called the name "unknown or revoked", although the key stayed valid. It now says that a key is selected by its ID. The exit code is unchanged.

**Test.** `TestRevocationByNameIsNotCalledRevoked`.

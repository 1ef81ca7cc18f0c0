# A restore undid an adoption

Found by independent tests of [work that was not merged](../unmerged-work.md), by models.

**How it showed.** After a restore from a backup from before the second claimant, or right after `allocation adopt`, the adopted name was "not found", or contested again.
A later recovery also gave a contested name to the claimant that no admin had adopted.

**Cause.** Nothing ordered the names of one allocation, and the members copied an adoption only seconds after its acknowledgment.

**Fix.** An adoption stamps the adopted allocation and all its rivals with its change serial, and marks the rivals as overruled. In a merge the highest serial prevails, and an overruled claimant gets no name without an admin.
The controller sends each entry to the members, and acknowledges once 7 of the adopted allocation have synced it.
The unmerged fix kept lists of overruled claimants in the winner's entry. It left the renamed claimant open, because the loser's entry did not change.

**Tests.** `TestAdoptionIsRecoveredInAnyOrder`, the restores in `TestNameThatWasGivenTwiceWaitsForAnAdmin`, and the mutant `adoption-is-undone`.

**Cost.** Optional fields in the catalog. With 4 members down, an adoption reports an unknown outcome. Until it is upgraded, a node of the last release compares the catalog of such a group again every few seconds.

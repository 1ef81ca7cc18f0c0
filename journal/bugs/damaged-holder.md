# A damaged staged fragment counted as a holder

Found by an independent test of the core, by a model (`core_damaged_fragment_counts_as_holder`).

**Symptom.** With three nodes down, an upload was acknowledged with six intact fragments of a stripe, and did not survive one loss.

**Cause.** `CheckStripes` read only the index.

**Fix.** While three members are down or silent, the confirmation makes the members verify the staged fragments, 64 stripes for each request. One that fails is rebuilt.
An empty last range asks for that, so the encoding is unchanged. Fetching the fragments instead would have sent the file over the network again.

**Test.** `TestConfirmationBySevenMembersReplacesDamagedFragment`.

**Cost.** In that state, each member reads its part of an upload once more. Not measured.

## Seven holders for any reason, and shared content

A later review by a model found that three full or lagging members leave as few holders, and that copies and restores verified nothing.

**Fix.** A stripe needs 8 holders by the index, or 7 by checksum. The check waits for the eighth reply as long as a rebuild would. A copy or restore of up to 16 files looks up its extents unless 8 members have all content.

**Tests.** `TestStripeWithSevenHoldersIsVerifiedWhileAllMembersAnswer`, `TestSharedStripeWithSevenHoldersIsVerified`, `TestStripeWithEightHoldersIsConfirmedInOneRound`.

**Cost.** A confirmation waits for the eighth reply: 150 ms of virtual time in a test with a paused member that was not yet known to be slow. With three members down, a copy takes three more rounds, and reads up to 1 MiB on each member.

**Failed attempt.** A copy first verified up to 256 stripes. An independent test by a model (`node_copy_verification_starves_saves`) showed that 256 concurrent copies then delayed other saves by 9 to 17 s,
on disks with 10 ms for each read. `TestCopyVerifiesAtMostFourStripes` covers the present limit.

**Open.** Shared content beyond 4 stripes is not read, nor is that of a completion, a prefix restore or a larger batch while 7 members have all content (`TestKnownBugBulkConfirmationCountsUnreadDamage`).
Reading terabytes would outlast the timeouts of clients, so these writes would never succeed with three members down. Their fragments were confirmed by an earlier write, and the scrub covers them.

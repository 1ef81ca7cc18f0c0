package main

// ruleSet holds deviations from the corrected protocol, which is the zero value.
type ruleSet uint64

func (r ruleSet) has(rule ruleSet) bool { return r&rule != 0 }

const (
	// Mutants: the draft forbids these.
	decideWithoutCertificate ruleSet = 1 << iota
	fastPathNine
	deleteAtUndo
	readSkipsTentative
	joiningVotesAtOnce
	readQuorumFour
	longestHistoryWins
	rollbackBelowSeven
	noClipping
	anyCertificateKeeps
	copyTruncatesTail
	decodeIgnoresBlobID

	// The draft states or permits these.
	sixRepliesNeverWait
	readQuorumFive
	optionalCertificate
	shortCertificate
	missingIsNotCovered
	metadataOnlyCatchUp
	stagedBlobExpires
	stagedBlobCollectedWithBatch
	shortcutUsesReplyState
	shortcutBeforeDecision
	joiningAcceptsOldEpoch
	joiningIsNotSilent
	epochFromRejection
	replanInSameBallot
	acceptUndoesCommitted
	absenceProvesRollback

	// Handover mutants.
	drainedSlotJoins
	readBeforeStop
	stopIsVolatile
	stoppedAnswersReads
	transferOmitsTail
	transferOmitsTailFragments
	transferOmitsCertificate
	transferOmitsUndone
	transferOmitsStaged
	transferOmitsCommitted
	joiningPredecessorVotes
	votesBeforeInstall
	installsAfterEpoch
	ignoresReplacement
	successorAcceptsOldEpoch

	// The alternative order raises the epoch before the transfer. The last three are its mutants.
	epochFirst
	pendingAnswersJoining
	pendingSuccessorJoins
	drainsPendingSuccessor

	// Mutants of the rules for wide batches.
	certificateSkipsNarrow
	markDoesNotCoverNarrow
	certificateCoversWide
	catchUpOmitsWideFragments
	recoveryCertificateOmitsWide
	keptWideSentNarrow
	twoHoldersNeverWait
	twoHoldersAlwaysWait
	twoHoldersKeep
	extraDeletedAtCertificate
	missingExtraIsNotCovered
	repairedHolderIsNotCovered
)

// inlineMode selects the kinds of inline batch that coordinators create.
type inlineMode int

const (
	narrowOnly inlineMode = iota
	mixed                 // narrow and wide batches interleave in one pipeline
	wideOnly              // no narrow batch, no fast path, no Certify and no rule [1]
)

var inlineModeNames = []string{narrowOnly: "narrow-only", mixed: "mixed", wideOnly: "wide-only"}

// variant is a rule set with a fault model. Message loss, duplication, reordering,
// coordinator crashes and member crashes are always enabled.
type variant struct {
	name          string
	rules         ruleSet
	mode          inlineMode
	amnesia       bool // the member in slot 0 can revert to any earlier state, repeatedly
	replacements  int  // maximum number of member replacements
	handoverLimit int  // maximum number of handovers before the final phase, and again after it
	// witnesses is nil for the rules without run IDs, whose quorums leave slack for one amnesiac.
	witnesses *witnessModel

	// counterexampleSeed is the seed of a schedule with a violation. It is 0 for a variant that must have none.
	counterexampleSeed uint64
}

func (v *variant) expectsViolation() bool { return v.counterexampleSeed != 0 }

func (v *variant) hasFastPath() bool { return v.mode != wideOnly }

// draftRules is the most favorable reading of the draft: only its explicit numbers differ.
const draftRules = sixRepliesNeverWait | readQuorumFive

var variants = []variant{
	{"corrected", 0, narrowOnly, true, 6, 0, nil, 0},
	{"corrected-no-amnesia", 0, narrowOnly, false, 6, 0, nil, 0},
	{"draft-amnesia", draftRules, narrowOnly, true, 0, 0, nil, 0},
	{"draft-replacement", draftRules, narrowOnly, false, 6, 0, nil, 0},

	{"six-replies-never-wait", sixRepliesNeverWait, narrowOnly, true, 1, 0, nil, 5669},
	{"read-quorum-five", readQuorumFive, narrowOnly, true, 1, 0, nil, 24462},
	{"optional-certificate", optionalCertificate, narrowOnly, false, 4, 0, nil, 10697871},
	{"short-certificate", shortCertificate, narrowOnly, false, 0, 0, nil, 4019},
	{"missing-is-not-covered", missingIsNotCovered, narrowOnly, false, 0, 0, nil, 233615},
	{"metadata-only-catch-up", metadataOnlyCatchUp, narrowOnly, false, 0, 0, nil, 2510},
	{"staged-blob-expires", stagedBlobExpires, narrowOnly, false, 0, 0, nil, 2512},
	{"staged-blob-collected-with-batch", stagedBlobCollectedWithBatch, narrowOnly, false, 0, 0, nil, 512046},
	{"shortcut-uses-reply-state", shortcutUsesReplyState, narrowOnly, false, 0, 0, nil, 18},
	{"shortcut-before-decision", shortcutBeforeDecision, narrowOnly, false, 0, 0, nil, 3519},
	{"joining-accepts-old-epoch", joiningAcceptsOldEpoch, narrowOnly, false, 4, 0, nil, 107543},
	{"joining-is-not-silent", joiningIsNotSilent, narrowOnly, false, 2, 0, nil, 2077},
	{"epoch-from-rejection", epochFromRejection, narrowOnly, false, 2, 0, nil, 38221},
	{"replan-in-same-ballot", replanInSameBallot, narrowOnly, false, 0, 0, nil, 2561},
	{"accept-undoes-committed", acceptUndoesCommitted, narrowOnly, false, 0, 0, nil, 180899},
	{"absence-proves-rollback", absenceProvesRollback, narrowOnly, false, 0, 0, nil, 3011},

	{"a-decide-without-certificate", decideWithoutCertificate, narrowOnly, false, 0, 0, nil, 12},
	{"b-fast-path-nine", fastPathNine, narrowOnly, true, 0, 0, nil, 1039},
	{"c-delete-at-undo", deleteAtUndo, narrowOnly, false, 0, 0, nil, 506},
	{"d-read-skips-tentative", readSkipsTentative, narrowOnly, false, 0, 0, nil, 2005},
	{"e-joining-votes-at-once", joiningVotesAtOnce, narrowOnly, false, 2, 0, nil, 3034},
	{"f-read-quorum-four", readQuorumFour, narrowOnly, true, 0, 0, nil, 508},
	{"g-longest-history-wins", longestHistoryWins, narrowOnly, false, 0, 0, nil, 7382},
	{"h-rollback-below-seven", rollbackBelowSeven, narrowOnly, true, 0, 0, nil, 3821},
	{"i-no-clipping", noClipping, narrowOnly, false, 0, 0, nil, 2112860},
	{"j-any-certificate-keeps", anyCertificateKeeps, narrowOnly, false, 0, 0, nil, 1562},
	{"k-copy-truncates-tail", copyTruncatesTail, narrowOnly, false, 0, 0, nil, 1250},
	{"l-decode-ignores-blob-id", decodeIgnoresBlobID, narrowOnly, false, 0, 0, nil, 28186},

	{"wide-mixed", 0, mixed, true, 6, 0, nil, 0},
	{"wide-mixed-no-amnesia", 0, mixed, false, 6, 0, nil, 0},
	{"wide-only", 0, wideOnly, true, 6, 0, nil, 0},
	{"wide-only-no-amnesia", 0, wideOnly, false, 6, 0, nil, 0},
	{"wide-only-delete-at-undo", deleteAtUndo, wideOnly, true, 6, 0, nil, 0},

	{"w1-certificate-skips-narrow", certificateSkipsNarrow, mixed, false, 0, 0, nil, 528},
	{"w2-mark-does-not-cover-narrow", markDoesNotCoverNarrow, mixed, false, 0, 0, nil, 529},
	{"w3-certificate-covers-wide", certificateCoversWide, mixed, false, 0, 0, nil, 11},
	{"w4-catch-up-omits-wide-fragments", catchUpOmitsWideFragments, mixed, false, 0, 0, nil, 1519},
	{"w5-recovery-certificate-omits-wide", recoveryCertificateOmitsWide, mixed, false, 0, 0, nil, 1090},
	{"w6-kept-wide-sent-narrow", keptWideSentNarrow, mixed, false, 0, 0, nil, 1062},
	{"w7-two-holders-never-wait", twoHoldersNeverWait, mixed, true, 1, 0, nil, 506},
	{"w8-two-holders-always-wait", twoHoldersAlwaysWait, mixed, false, 4, 0, nil, 1009},
	{"w9-two-holders-keep", twoHoldersKeep, mixed, false, 1, 0, nil, 1009},
	{"w10-extra-deleted-at-certificate", extraDeletedAtCertificate, mixed, false, 0, 0, nil, 11},
	{"w11-missing-extra-is-not-covered", missingExtraIsNotCovered, mixed, false, 0, 0, nil, 1125},
	{"w12-repaired-holder-is-not-covered", repairedHolderIsNotCovered, mixed, false, 4, 0, nil, 362887},

	{"handover", 0, narrowOnly, true, 6, 8, nil, 0},
	{"handover-no-amnesia", 0, narrowOnly, false, 6, 8, nil, 0},
	{"handover-wide-mixed", 0, mixed, true, 6, 8, nil, 0},
	{"handover-wide-only", deleteAtUndo, wideOnly, true, 6, 8, nil, 0},
	{"handover-successor-joins", drainedSlotJoins, narrowOnly, false, 0, 1, nil, 1501},
	{"handover-read-before-stop", readBeforeStop, narrowOnly, false, 0, 8, nil, 85},
	{"handover-volatile-stop", stopIsVolatile, narrowOnly, false, 0, 8, nil, 812},
	{"handover-stopped-answers-reads", stoppedAnswersReads, narrowOnly, false, 0, 8, nil, 557},
	{"handover-omits-tail", transferOmitsTail, narrowOnly, false, 0, 8, nil, 527},
	{"handover-omits-tail-fragments", transferOmitsTailFragments, narrowOnly, false, 0, 8, nil, 3506},
	{"handover-omits-certificate", transferOmitsCertificate, narrowOnly, false, 0, 8, nil, 580},
	{"handover-omits-undone", transferOmitsUndone, narrowOnly, false, 0, 8, nil, 6042},
	{"handover-omits-staged", transferOmitsStaged, narrowOnly, false, 0, 8, nil, 3582},
	{"handover-omits-committed", transferOmitsCommitted, narrowOnly, false, 0, 8, nil, 1610},
	{"handover-joining-predecessor", joiningPredecessorVotes, narrowOnly, false, 4, 8, nil, 2208},
	{"handover-votes-before-install", votesBeforeInstall, narrowOnly, false, 0, 8, nil, 1615},
	{"handover-installs-after-epoch", installsAfterEpoch, narrowOnly, false, 0, 8, nil, 3009},
	{"handover-ignores-replacement", ignoresReplacement, narrowOnly, false, 4, 8, nil, 4488},
	{"handover-accepts-old-epoch", successorAcceptsOldEpoch, narrowOnly, false, 0, 8, nil, 21062},

	{"epoch-first", epochFirst, narrowOnly, true, 6, 8, nil, 0},
	{"epoch-first-joining-reply", epochFirst | pendingAnswersJoining, narrowOnly, true, 3, 1, nil, 582646},
	{"epoch-first-joining-accept", epochFirst | pendingSuccessorJoins, narrowOnly, false, 0, 8, nil, 6359},
	{"epoch-first-second-drain", epochFirst | drainsPendingSuccessor, narrowOnly, false, 0, 8, nil, 2011},

	{"witness", 0, narrowOnly, true, 6, 0, &witnessModel{amnesiacs: 0b11}, 0},
	{"witness-fast-path", 0, narrowOnly, true, 6, 0, &witnessModel{amnesiacs: 0b1111}, 0},
	{"witness-no-amnesia", 0, narrowOnly, false, 6, 0, &witnessModel{}, 0},
	{"witness-handover", 0, narrowOnly, true, 6, 8, &witnessModel{amnesiacs: 0b1}, 0},
	{"witness-narrow-tail", 0, narrowOnly, true, 6, 0, &witnessModel{0b1, beginsWithNarrowTail}, 0},
	{"witness-earlier-fast-quorum", 0, narrowOnly, true, 6, 0, &witnessModel{0b11, decidesOnEight}, 0},
	{"witness-three-old-disks", 0, narrowOnly, true, 0, 0, &witnessModel{0b111, checksOnlyDecisions}, 0},
	{"witness-three-amnesiacs", 0, narrowOnly, true, 0, 0, &witnessModel{0b111, checksCertifiedPath}, 1501},
	{"r1-restarted-member-refutes", 0, narrowOnly, true, 0, 0, &witnessModel{0b11, restartedMemberRefutes}, 3506},
	{"r2-reader-trusts-restarted", 0, narrowOnly, true, 0, 0, &witnessModel{0b11, readerTrustsRestarted}, 3051},
	{"r3-fast-path-never-waits", 0, narrowOnly, true, 1, 0, &witnessModel{0b11, fastPathNeverWaits}, 4872},
	{"r4-counts-any-run", 0, narrowOnly, true, 0, 0, &witnessModel{0b11, countsAnyRun}, 2507},
	{"r5-refutes-kept-batch", 0, narrowOnly, true, 0, 0, &witnessModel{0b11, refutesKeptBatch}, 6200},
	{"r6-judges-child-only", 0, narrowOnly, true, 0, 0, &witnessModel{0b11, judgesChildOnly}, 522},
	{"r7-fast-quorum-seven", 0, narrowOnly, true, 0, 0, &witnessModel{0b11, fastQuorumSeven}, 11},
	{"r8-longest-tail-wins", 0, narrowOnly, true, 0, 0, &witnessModel{0b11, longestTailWins}, 1538},
	{"r9-two-witnesses-refute", 0, narrowOnly, false, 0, 0, &witnessModel{0, twoWitnessesRefute}, 506},
	{"r10-waits-beside-four-joining", 0, narrowOnly, false, 4, 0, &witnessModel{0, waitsBesideFourJoining}, 1018},
	{"r11-omits-extras", 0, narrowOnly, false, 0, 0, &witnessModel{0, omitsExtras}, 1015},
	{"r12-kept-narrow-stays-narrow", 0, narrowOnly, true, 0, 0, &witnessModel{0b1, keptNarrowStaysNarrow}, 1027},
	{"r13-fast-path-behind-narrow", 0, narrowOnly, false, 0, 0, &witnessModel{0, fastPathBehindNarrow}, 2537},
	{"r14-batch-omits-covered", 0, narrowOnly, false, 6, 0, &witnessModel{0, batchOmitsCovered}, 668658},
	{"r15-fast-quorum-eight", 0, narrowOnly, true, 0, 0, &witnessModel{0b111, decisionsOnEight}, 26},

	{"width", 0, narrowOnly, true, 6, 0, &witnessModel{0b11, shippedWidths}, 0},
	{"width-no-amnesia", 0, narrowOnly, false, 6, 0, &witnessModel{0, shippedWidths}, 0},
	{"width-handover", 0, narrowOnly, true, 6, 8, &witnessModel{0b1, shippedWidths}, 0},
	{"width-three-old-disks", 0, narrowOnly, true, 0, 0, &witnessModel{0b111, shippedWidths}, 0},
	{"width-four-old-disks", 0, narrowOnly, true, 0, 0, &witnessModel{0b1111, shippedWidths}, 0},
	{"width-three-old-disks-among-seven", 0, narrowOnly, true, 0, 0, &witnessModel{0b111, threeOldDisksAmongSeven}, 972},
	{"t1-double-on-seven", 0, narrowOnly, true, 0, 0, &witnessModel{0b11, doubleOnSeven}, 1004},
	{"t2-double-on-eight", 0, narrowOnly, true, 0, 0, &witnessModel{0b111, doubleOnEight}, 8633},
	{"t3-triple-behind-double", 0, narrowOnly, true, 0, 0, &witnessModel{0b11, tripleBehindDouble}, 282},
	{"t4-triple-behind-kept-double", 0, narrowOnly, true, 0, 0, &witnessModel{0b11, tripleBehindKeptDouble}, 8164},
	{"t5-judges-triple-as-double", 0, narrowOnly, false, 0, 0, &witnessModel{0, judgesTripleAsDouble}, 1003},
	{"t6-restarted-member-refutes-triple", 0, narrowOnly, true, 0, 0, &witnessModel{0b11, restartedMemberRefutesTriple}, 19},
	{"t7-omits-third-fragment", 0, narrowOnly, true, 0, 0, &witnessModel{0b11, omitsThirdFragment}, 507},
	{"t8-damaged-members-vote", 0, narrowOnly, false, 0, 0, &witnessModel{0, damagedMembersVote}, 1074},
}

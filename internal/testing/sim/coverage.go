package sim

import (
	"errors"
	"fmt"
	"strings"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// mark is a branch that schedules must reach. Marks are derived from messages,
// store writes and results, so the production code has no instrumentation.
type mark int

const (
	markEvents mark = iota
	markDecidedBatches
	markAcknowledgedWrites
	markAnsweredReads
	markPreemption
	markMemberRecovery
	markBatchKept
	markFallbackSent
	markFallbackAdopted
	markBatchReplaced
	markBusyRefusal
	markDecidedByWriteQuorum
	markKeptChainFirst
	markRollback
	markSharedBatch
	markAcceptWithoutFragments
	markAcceptSuperseded
	markCertificateClipped
	markMemberBehind
	markOutcomeUnknown
	markContended
	markWithdrawal
	markConflict
	markBaseBelowRecovery
	markBaseNeedsDate
	markConditionFailed
	markQuotaExceeded
	markNoSpace
	markAcceptOnFullDisk
	markRefusalWithoutQuorum
	markUnconfirmed
	markUploadCompleted
	markConfirmedWrites
	markStripesStaged
	markStripesShared
	markWindowFull
	markUploadFailed
	markBlobRenewed
	markStagingReported
	markAllContentConfirmed
	markCopyLookedUp
	markPartCopyLookedUp
	markCompletionLookedUp
	markRestoreLookedUp
	markPrefixRestoreLookedUp
	markSharedStripeRebuilt
	markConfirmedAgain
	markConfirmedBesideAttempt
	markCopyRepeated
	markContentOfOverlappingWrite
	markBlobAborted
	markDuplicateOperation
	markStaleOperation
	markWriteAfterDeletion
	markDeletedAnswer
	markTentativeRead
	markCoordinatorRead
	markRecoveryForReader
	markPrefixChange
	markListing
	markLostFileUnavailable
	markStateTransferInstalled
	markFragmentRebuilt
	markCorruptFragmentFound
	markReadError
	markReadErrorsOnFiveMembers
	markCacheMiss
	markFragmentCollected
	markFileExpired
	markBlobExpired
	markUploadExpired
	markRestore
	markRestoreOfReleased
	markJoiningReply
	markMemberAdmitted
	markLateAllocation
	markUnknownEpochRefused
	markReplacedMemberReply
	markFormerMemberFragment
	markFourMembersReplaced
	markFragmentCopiedAhead
	markSlotHandedOver
	markIncomingNodeJoined
	markTailHandedOver
	markStagedHandedOver
	markJoiningHandedOver
	markSuccessorAhead
	markStoppedRefusal
	markHandoverCanceled
	markPredecessorRestarted
	markPredecessorLost
	markSuccessorRestarted
	markSuccessorLost
	markFourLostDuringHandover
	markReplicaErased
	markPrunedAncestorProven
	markPrunedForkRefused
	markReturnInAnotherSlot
	markDetectedOldDisk
	markUndetectedOldDisk
	markTwoUndetectedOldDisks
	markVoteOfAnotherRun
	markFifthOldDisk
	markUnsyncedWritesLost
	markRefusalAtStartup
	markClusterRestart
	markWriteWithSevenMembers
	markRoutedWrites
	markRoutedCollection
	markClientForwards
	markMemberAsHome
	markHolderNamed
	markHomeBypassed
	markHomeDisplaced
	markLateHomeReply
	markForwardedAfterEnd
	markRoutedCancellation
	markRepeatedWithNewID
	markStaleAfterApplied
	markWriteAmongFaultyHomes
	markRoutedRefusal
	// The marks from here on need several groups.
	markDiskOfSeveralGroupsLost
	markNodeOfAnotherGroupJoined
	markRemoteBlobDeleted
	markAbandonedBlobDeleted
	markLateBlobRefused
	markDataAllocationDeleted
	markBlobRelocated
	markBlobReturned
	markReaderFollowsRelocation
	markCount
)

var markNames = [markCount]string{
	markEvents:                    "events",
	markDecidedBatches:            "decided batches",
	markAcknowledgedWrites:        "acknowledged writes",
	markAnsweredReads:             "answered reads",
	markPreemption:                "Prepare preempted",
	markMemberRecovery:            "Prepare of a member's recovery",
	markDecidedByWriteQuorum:      "batch decided by 7 Accepts alone",
	markFallbackSent:              "Accept with a fallback",
	markFallbackAdopted:           "ballot prepared by a fallback alone",
	markBatchReplaced:             "batch of an idle ballot replaced",
	markBusyRefusal:               "Prepare refused in a busy allocation",
	markBatchKept:                 "batch kept by a recovery",
	markKeptChainFirst:            "long kept chain sent without a new batch",
	markRollback:                  "rollback record decided",
	markSharedBatch:               "batch with several operations",
	markAcceptWithoutFragments:    "covered batch sent without fragments",
	markAcceptSuperseded:          "Accept conflicts with the committed prefix",
	markCertificateClipped:        "certificate clipped",
	markMemberBehind:              "member behind on Accept or Certify",
	markOutcomeUnknown:            "write with an unknown outcome",
	markContended:                 "write ended by its preemption limit",
	markWithdrawal:                "write withdrawn",
	markConflict:                  "conflict",
	markBaseBelowRecovery:         "write after a takeover keeps an earlier base version",
	markBaseNeedsDate:             "only the date of a commit proves a base version",
	markConditionFailed:           "failed condition",
	markQuotaExceeded:             "quota exceeded",
	markNoSpace:                   "write refused for lack of space",
	markAcceptOnFullDisk:          "Accept refused by a full disk",
	markRefusalWithoutQuorum:      "write refused in time with four members down",
	markUnconfirmed:               "confirmation of staged content is outdated",
	markUploadCompleted:           "multipart upload completed",
	markConfirmedWrites:           "acknowledgement checked against its confirmation",
	markStripesStaged:             "staged blob of several stripes acknowledged",
	markStripesShared:             "shared extent of several stripes acknowledged",
	markWindowFull:                "upload waits for its window",
	markUploadFailed:              "upload fails or is canceled",
	markBlobRenewed:               "staged blob renewed",
	markStagingReported:           "uploader reports an incomplete member",
	markAllContentConfirmed:       "shared content confirmed without a lookup",
	markCopyLookedUp:              "copy confirmed by its extents",
	markPartCopyLookedUp:          "part copy confirmed by its extents",
	markCompletionLookedUp:        "completion confirmed by its extents",
	markRestoreLookedUp:           "restore confirmed by its extents",
	markPrefixRestoreLookedUp:     "restore of a prefix confirmed by its extents",
	markSharedStripeRebuilt:       "confirmation rebuilds a shared stripe",
	markConfirmedBesideAttempt:    "write acknowledged by a check beside its attempt",
	markConfirmedAgain:            "write acknowledged after a further confirmation",
	markCopyRepeated:              "copy repeated after a rename onto its source",
	markContentOfOverlappingWrite: "shared content comes from an overlapping write",
	markBlobAborted:               "write names an aborted blob",
	markDuplicateOperation:        "duplicate returns the recorded result",
	markStaleOperation:            "operation older than the duplicate records",
	markWriteAfterDeletion:        "write to a deleted allocation",
	markDeletedAnswer:             "read of a deleted allocation",
	markTentativeRead:             "read meets a tentative batch",
	markCoordinatorRead:           "read by the coordinator",
	markRecoveryForReader:         "member recovers for a reader without a write grant",
	markPrefixChange:              "change of a prefix",
	markListing:                   "listing",
	markLostFileUnavailable:       "file with fewer than K fragments",
	markStateTransferInstalled:    "state transfer installed",
	markFragmentRebuilt:           "missing fragment stored",
	markCorruptFragmentFound:      "corrupt fragment found by a read or the scrub",
	markReadError:                 "read of an intact fragment fails",
	markCacheMiss:                 "read misses the cache",
	markReadErrorsOnFiveMembers:   "read errors on five or more members",
	markFragmentCollected:         "fragment collected",
	markFileExpired:               "collector prunes an overwritten file",
	markBlobExpired:               "collector aborts a staged blob",
	markUploadExpired:             "collector aborts an upload",
	markRestore:                   "restore",
	markRestoreOfReleased:         "restore of a released version",
	markJoiningReply:              "member answers joining",
	markMemberAdmitted:            "joining member admitted",
	markLateAllocation:            "joined member votes at once on a later allocation",
	markUnknownEpochRefused:       "unknown epoch refused",
	markReplacedMemberReply:       "replaced member answers Prepare",
	markFormerMemberFragment:      "former member serves a fragment",
	markFourMembersReplaced:       "four members replaced and rebuilt",
	markFragmentCopiedAhead:       "incoming node copies a fragment",
	markSlotHandedOver:            "slot handed over during faults",
	markIncomingNodeJoined:        "incoming node replaces its predecessor",
	markTailHandedOver:            "tentative batch handed over",
	markStagedHandedOver:          "staged fragment handed over",
	markJoiningHandedOver:         "joining member hands over",
	markSuccessorAhead:            "successor has committed above a stopped tail",
	markStoppedRefusal:            "stopped member refuses an Accept",
	markHandoverCanceled:          "stopped member resumes after a timeout",
	markPredecessorRestarted:      "stopped member restarts",
	markPredecessorLost:           "stopped member is replaced",
	markSuccessorRestarted:        "successor restarts during a handover",
	markSuccessorLost:             "successor loses its disk",
	markFourLostDuringHandover:    "four members lost during a handover",
	markPrunedAncestorProven:      "lineage proves a pruned batch",
	markPrunedForkRefused:         "lineage refuses another batch of a pruned version",
	markReplicaErased:             "node erases a group that it has left",
	markReturnInAnotherSlot:       "node returns in another slot",
	markDetectedOldDisk:           "old disk, detected",
	markUndetectedOldDisk:         "old disk, undetected",
	markTwoUndetectedOldDisks:     "two old disks, undetected",
	markVoteOfAnotherRun:          "vote of a run that is no witness",
	markFifthOldDisk:              "fifth old disk does not vote",
	markUnsyncedWritesLost:        "unsynced writes lost",
	markRefusalAtStartup:          "read refused before the start-up comparison",
	markClusterRestart:            "all members crash at once",
	markWriteWithSevenMembers:     "write with only seven members",
	markRoutedWrites:              "routed write acknowledged",
	markRoutedCollection:          "collector commits through its router",
	markClientForwards:            "Go client forwards to a gateway",
	markMemberAsHome:              "write forwarded to a member",
	markHolderNamed:               "home returns a write for the holder of the ballot",
	markHomeBypassed:              "forwarded attempt abandoned",
	markHomeDisplaced:             "write displaces a home",
	markLateHomeReply:             "home replies after a bypass",
	markForwardedAfterEnd:         "forwarded copy arrives after its write has ended",
	markRoutedCancellation:        "routed write canceled",
	markRepeatedWithNewID:         "routed write succeeds under a new ID",
	markStaleAfterApplied:         "applied routed write has only a stale result",
	markWriteAmongFaultyHomes:     "routed write succeeds after a long detour",
	markRoutedRefusal:             "routed write refused in time with four members down",
	markDiskOfSeveralGroupsLost:   "member of several groups loses its disk",
	markNodeOfAnotherGroupJoined:  "node of another group gets a slot",
	markRemoteBlobDeleted:         "data allocation deletes a released blob",
	markAbandonedBlobDeleted:      "closed range deletes an unpublished blob",
	markLateBlobRefused:           "data allocation refuses a late blob",
	markDataAllocationDeleted:     "data allocation follows the deletion of its owner",
	markBlobRelocated:             "local blob is relocated to a data allocation",
	markBlobReturned:              "remote blob is relocated to its owner's group",
	markReaderFollowsRelocation:   "reader finds the copy of a relocated blob",
}

// Coverage counts how often schedules reached each branch of interest.
type Coverage [markCount]int64

// AddCounts adds the counts of other.
func (c *Coverage) AddCounts(other *Coverage) {
	for i := range c {
		c[i] += other[i]
	}
}

// ListUnreached names the branches whose count is 0: with one group those that it can reach, and otherwise those that need several.
func (c *Coverage) ListUnreached(groupCount int) (names []string) {
	for i, count := range c {
		if count == 0 && (mark(i) >= markDiskOfSeveralGroupsLost) == (groupCount > 1) {
			names = append(names, markNames[i])
		}
	}
	return names
}

func (c *Coverage) String() string {
	var text strings.Builder
	for i, count := range c {
		fmt.Fprintf(&text, "%12d  %s\n", count, markNames[i])
	}
	return text.String()
}

func (s *simulation) mark(reached mark) { s.coverage[reached]++ }

func (s *simulation) markIf(condition bool, reached mark) {
	if condition {
		s.mark(reached)
	}
}

func (s *simulation) markResult(change *history.Change, result *history.Result) {
	isApplied := result.Status == history.StatusOK
	s.markIf(result.Duplicate, markDuplicateOperation)
	s.markIf(result.Status == history.StatusStale, markStaleOperation)
	s.markIf(result.Status == history.StatusConflict, markConflict)
	s.markIf(result.Status == history.StatusConditionFailed, markConditionFailed)
	s.markIf(result.Status == history.StatusQuotaExceeded, markQuotaExceeded)
	s.markIf(result.Status == history.StatusBlobAborted, markBlobAborted)
	s.markIf(result.Status == history.StatusDeleted, markWriteAfterDeletion)
	s.markIf(result.Status == history.StatusVersionPruned, markRestoreOfReleased)
	s.markIf(isApplied && change.Kind == history.ChangeRestore, markRestore)
	s.markIf(isApplied && change.Kind == history.ChangeCompleteUpload, markUploadCompleted)
	s.markIf(isApplied && (change.Kind == history.ChangeRenamePrefix || change.Kind == history.ChangeDeletePrefix), markPrefixChange)
}

func (s *simulation) markWriteError(err error) {
	s.markIf(errors.Is(err, wire.ErrOutcomeUnknown), markOutcomeUnknown)
	s.markIf(errors.Is(err, wire.ErrContended), markContended)
	s.markIf(errors.Is(err, wire.ErrUnconfirmed), markUnconfirmed)
	s.markIf(errors.Is(err, wire.ErrNoSpace), markNoSpace)
}

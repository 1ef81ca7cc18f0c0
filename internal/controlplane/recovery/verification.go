package recovery

import (
	"cmp"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// After a start of the controllers, nothing is issued or answered that a lost change could contradict. Nodes lift that in two steps.
// The state is verified once those of revocation_recorders.go have not contradicted it: processes can register, and known names resolve.
// It denies a name once the nodes that have not submitted their records cannot be the only ones to know of a creation.
// It is complete once they cannot be the only ones to know of any acknowledged write, or of the epoch that decided it.

// maxEmptyVerifiers bounds the verifiers without a position, which cannot contradict any state. Some count, so that
// nodes with lost disks can join where fewer than DataCount others are left.
const maxEmptyVerifiers = 2

// isVerified reports whether nodes have verified the state since this process first loaded it. The state can
// go back only while a majority of the controllers is stopped, so a mere change of the leader needs no new verification.
func isVerified(s *state.State) bool {
	return s.Header.VerifiedTerm >= s.StartTerm || CountRequiredVerifiers(s) == 0
}

// NeedsVerifiers reports whether further calls of nodes can change the phase.
func NeedsVerifiers(s *state.State) bool { return !isVerified(s) || s.Header.IsIncomplete }

// Call is what one request of a node has shown without contradicting the state.
type Call struct {
	Node cluster.NodeID
	// DiskID is nil unless the request names a disk, as a registration and a submission do.
	DiskID                               *uint64
	IsEmptyDisk, HasPosition, HasRecords bool
}

// DescribeRegistration returns the Call of a registration.
func DescribeRegistration(id cluster.NodeID, request *api.NodeRegistration) Call {
	// An empty disk has any position from this state.
	isEmptyDisk := request.Proof.Previous == 0
	return Call{Node: id, DiskID: &request.Proof.DiskID, IsEmptyDisk: isEmptyDisk, HasPosition: !isEmptyDisk}
}

// DescribeSubmission returns the Call of a complete submission.
func DescribeSubmission(id cluster.NodeID, submission *api.RecordSubmission) Call {
	isEmptyDisk := submission.IsEmptyDisk
	return Call{Node: id, DiskID: &submission.DiskID, IsEmptyDisk: isEmptyDisk, HasPosition: !isEmptyDisk, HasRecords: true}
}

// nodeEvidence sums up the calls of one node.
type nodeEvidence struct {
	hasPosition bool
	// hasRecords means that the disk which the node had before this term has submitted its records.
	hasRecords bool
	// otherDiskID is that of the last empty or outdated disk, or nil. Whatever that disk knows later is from this state.
	otherDiskID *uint64
}

// Verifiers has the evidence that the leader has collected in one term. It is safe for concurrent use.
type Verifiers struct {
	mutex sync.Mutex
	term  uint64
	nodes map[cluster.NodeID]nodeEvidence
}

// enterTerm requires the mutex.
func (v *Verifiers) enterTerm(term uint64) {
	if v.term != term {
		v.term, v.nodes = term, map[cluster.NodeID]nodeEvidence{}
	}
}

// RecordCall reports whether the verification needs the caller's records. UpdateHeader must follow.
func (v *Verifiers) RecordCall(s *state.State, term uint64, call Call) (needsRecords bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.enterTerm(term)
	shown, diskID := v.nodes[call.Node], cmp.Or(s.Disks[call.Node], &api.DiskPosition{}).DiskID
	if call.DiskID != nil {
		diskID = *call.DiskID
	}
	if call.IsEmptyDisk || !isLatestDisk(s, call.Node, diskID) {
		shown.otherDiskID = &diskID
	}
	isOtherDisk := shown.otherDiskID != nil && *shown.otherDiskID == diskID
	shown.hasPosition = shown.hasPosition || call.HasPosition
	shown.hasRecords = shown.hasRecords || (call.HasRecords && !isOtherDisk)
	v.nodes[call.Node] = shown
	return NeedsVerifiers(s) && !shown.hasRecords && !isOtherDisk
}

// UpdateHeader reports whether the evidence has changed h, which is a copy of the header of s or a successor.
// Each leader records its term, for the controllers that start during it.
func (v *Verifiers) UpdateHeader(s *state.State, h *state.Header, term uint64) (isChanged bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.enterTerm(term)
	if (h.VerifiedTerm == term && !h.IsIncomplete) || hasBegunRecovery(s, h) || !v.verifiesState(s) {
		return false
	}
	isComplete, hasAllGroups := v.evaluateCompleteness(s)
	var unreportedGroups []cluster.GroupID
	if !isComplete {
		unreportedGroups = v.listUnreportedGroups(s)
	}
	hasAllGroups = hasAllGroups && !isComplete
	isChanged = h.VerifiedTerm != term || isComplete || !slices.Equal(h.UnreportedGroups, unreportedGroups) || h.HasAllGroups != hasAllGroups
	h.VerifiedTerm, h.IsIncomplete, h.UnreportedGroups, h.HasAllGroups = term, !isComplete, unreportedGroups, hasAllGroups
	endWait(h)
	return isChanged
}

// verifiesState and the following methods require the mutex.
func (v *Verifiers) verifiesState(s *state.State) bool {
	callerCount, positionCount := 0, 0
	for id, shown := range v.nodes {
		if s.RemovedNodes[id] != nil {
			continue
		}
		if callerCount++; shown.hasPosition {
			positionCount++
		}
	}
	return isVerified(s) || min(callerCount, positionCount+maxEmptyVerifiers) >= CountRequiredVerifiers(s) ||
		hasVerifyingGroup(s, func(id cluster.NodeID, _ *cluster.Group) bool { return v.nodes[id].hasRecords })
}

// evaluateCompleteness also reports whether a heard node has recorded each acknowledged creation of a group or a name.
func (v *Verifiers) evaluateCompleteness(s *state.State) (isComplete, hasAllGroups bool) {
	if !NeedsVerifiers(s) {
		return true, true
	}
	unreportedCount, lostCount := countExpectedNodes(s), countLostNodes(s)
	for id, shown := range v.nodes {
		switch {
		case s.Nodes[id] == nil && isHeard(s, id) && countUnlistedNodes(s) > 0:
			// A disk of release 0.1.0 has no record of its own node.
			unreportedCount--
		case !isExpected(s, id):
		case shown.hasRecords:
			unreportedCount--
		case shown.otherDiskID != nil && s.Disks[id] != nil && isLatestDisk(s, id, *shown.otherDiskID):
			// It has registered, so its previous disk has no vote.
			unreportedCount, lostCount = unreportedCount-1, lostCount+1
		}
	}
	hasAllGroups = unreportedCount+lostCount <= CountToleratedUnreportedNodes(s)
	return unreportedCount <= MaxUnreportedNodes || (hasAllGroups && v.hasHeardEveryGroup(s)), hasAllGroups
}

func (v *Verifiers) hasHeardEveryGroup(s *state.State) bool {
	for _, group := range s.Groups {
		if !v.hasHeardQuorum(group) {
			return false
		}
	}
	return true
}

// hasHeardQuorum requires DataCount members, which include a holder of each write, and a voter of the group's next epoch.
func (v *Verifiers) hasHeardQuorum(group *cluster.Group) bool {
	heardCount := 0
	for _, member := range group.Members {
		if v.nodes[member.Node].hasRecords {
			heardCount++
		}
	}
	return heardCount >= cluster.DataCount
}

// listUnreportedGroups returns, in order, the groups of which an absent member may have a later record than any heard one.
func (v *Verifiers) listUnreportedGroups(s *state.State) (ids []cluster.GroupID) {
	isAbsent := func(member cluster.Member) bool {
		return !v.nodes[member.Node].hasRecords && s.RemovedNodes[member.Node] == nil
	}
	for id, group := range s.Groups {
		if !v.hasHeardQuorum(group) && slices.ContainsFunc(group.Members[:], isAbsent) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

package recovery

import (
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// After a start of the controllers, nothing is issued or answered that a lost change could contradict. Nodes lift that in two steps.
// The state is verified once DataCount of them have not contradicted it: processes can then register, and known names resolve.
// It is complete once the nodes that have not submitted their records cannot be the only ones to know of an acknowledged write. Only
// then does it deny a name or issue an ID. A position alone would not do: a new name reaches its members before any map with it.

const (
	// MaxUnreportedNodes cannot be a write quorum.
	MaxUnreportedNodes = cluster.WriteQuorum - 1
	// unreportedNodeDivisor gives the share of a large cluster that may be unreported. Its new nodes and groups need more witnesses.
	unreportedNodeDivisor = 4
	// maxEmptyVerifiers bounds the verifiers without a position, which cannot contradict any state. Some count, so that
	// nodes with lost disks can join where fewer than DataCount others are left.
	maxEmptyVerifiers = 2
)

func isExpected(s *state.State, id cluster.NodeID) bool {
	return s.Nodes[id] != nil && s.RemovedNodes[id] == nil
}

// CountToleratedUnreportedNodes returns the most nodes that can be unreported in a complete state.
func CountToleratedUnreportedNodes(s *state.State) int {
	return max(MaxUnreportedNodes, s.CountExpectedNodes()/unreportedNodeDivisor)
}

// EvidenceSet has what a node has shown to this leader without contradicting its state.
type EvidenceSet uint8

// The kinds of evidence.
const (
	// EvidenceCall is any request of the node.
	EvidenceCall EvidenceSet = 1 << iota
	EvidencePosition
	EvidenceRecords
	// EvidenceEmptyDisk voids EvidenceRecords, because the node has all its records from this state.
	EvidenceEmptyDisk
)

func (e EvidenceSet) hasOwnRecords() bool {
	return e&(EvidenceRecords|EvidenceEmptyDisk) == EvidenceRecords
}

// Verifiers has the evidence of one term.
type Verifiers struct {
	mutex sync.Mutex
	term  uint64
	nodes map[cluster.NodeID]EvidenceSet
}

// AddEvidence returns all evidence of the node.
func (v *Verifiers) AddEvidence(term uint64, id cluster.NodeID, added EvidenceSet) EvidenceSet {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.term != term {
		v.term, v.nodes = term, map[cluster.NodeID]EvidenceSet{}
	}
	v.nodes[id] |= added
	return v.nodes[id]
}

func (v *Verifiers) evaluateState(s *state.State) (isVerified, isComplete bool) {
	if s.IsComplete() {
		return true, true
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	positionCount, emptyCount := 0, 0
	for id, shown := range v.nodes {
		if shown&EvidencePosition != 0 {
			positionCount++
		}
		if isExpected(s, id) && shown&EvidenceEmptyDisk != 0 && shown&EvidencePosition != 0 {
			// It has registered, which has made its previous disk old.
			emptyCount++
		}
	}
	isVerified = s.IsVerified() || min(len(v.nodes), positionCount+maxEmptyVerifiers) >= s.CountRequiredVerifiers()
	// A write whose other holders are empty needs DataCount of the absent nodes. A recovery counts its witnesses itself.
	unreportedCount := v.countUnreportedNodes(s)
	if s.Header.IsRecovering() || unreportedCount <= MaxUnreportedNodes || unreportedCount-emptyCount < cluster.DataCount {
		return isVerified, true
	}
	return isVerified, unreportedCount <= CountToleratedUnreportedNodes(s) && v.hasHeardEveryGroup(s)
}

// hasAllGroups reports whether a heard node has recorded each group that has an acknowledged write.
func (v *Verifiers) hasAllGroups(s *state.State) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.countUnreportedNodes(s) <= CountToleratedUnreportedNodes(s)
}

// countUnreportedNodes requires the mutex.
func (v *Verifiers) countUnreportedNodes(s *state.State) int {
	unreportedCount := s.CountExpectedNodes()
	for id, shown := range v.nodes {
		if isExpected(s, id) && shown.hasOwnRecords() {
			unreportedCount--
		}
	}
	return unreportedCount
}

// hasHeardEveryGroup requires the mutex.
func (v *Verifiers) hasHeardEveryGroup(s *state.State) bool {
	for _, group := range s.Groups {
		if !v.hasHeardQuorum(group) {
			return false
		}
	}
	return true
}

// HasHeardQuorum requires the mutex. Any DataCount members include a holder of each write, and a voter of the group's next epoch.
func (v *Verifiers) hasHeardQuorum(group *cluster.Group) bool {
	heardCount := 0
	for _, member := range group.Members {
		if v.nodes[member.Node].hasOwnRecords() {
			heardCount++
		}
	}
	return heardCount >= cluster.DataCount
}

// listUnreportedGroups returns, in order, the groups of which an absent member may have a later record than any heard one.
func (v *Verifiers) listUnreportedGroups(s *state.State) (ids []cluster.GroupID) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	isAbsent := func(member cluster.Member) bool {
		return v.nodes[member.Node] == 0 && s.RemovedNodes[member.Node] == nil
	}
	for id, group := range s.Groups {
		if !v.hasHeardQuorum(group) && slices.ContainsFunc(group.Members[:], isAbsent) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// UpdateHeader reports whether the evidence has changed h, which is a copy of the header of s or a successor.
func (v *Verifiers) UpdateHeader(s *state.State, h *state.Header, term uint64) (isChanged bool) {
	isVerified, isComplete := v.evaluateState(s)
	// An earlier operation of the batch may have forced the verification.
	if !isVerified || (h.VerifiedTerm == term && !h.IsIncomplete) {
		return false
	}
	var unreportedGroups []cluster.GroupID
	if !isComplete {
		unreportedGroups = v.listUnreportedGroups(s)
	} else if !h.Recovery.IsActive {
		h.ProvisionalProofs = nil
	}
	hasAllGroups := !isComplete && v.hasAllGroups(s)
	isChanged = h.VerifiedTerm != term || isComplete || !slices.Equal(h.UnreportedGroups, unreportedGroups) || h.HasAllGroups != hasAllGroups
	h.VerifiedTerm, h.IsIncomplete, h.UnreportedGroups, h.HasAllGroups = term, !isComplete, unreportedGroups, hasAllGroups
	return isChanged
}

// NeedsGroupRecorders reports whether a verification can leave all the holders of a write unreported.
func NeedsGroupRecorders(s *state.State) bool {
	return CountToleratedUnreportedNodes(s) > MaxUnreportedNodes
}

package server

import (
	"context"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// After a start of the controllers, nothing is issued or answered that a lost change could contradict. Nodes lift that in two steps.
// The state is verified once DataCount of them have not contradicted it: processes can then register, and known names resolve.
// It is complete once the nodes that have not submitted their records cannot be the only ones to know of an acknowledged write. Only
// then does it deny a name or issue an ID. A position alone would not do: a new name reaches its members before any map with it.

const (
	// maxUnheardNodes cannot be a write quorum.
	maxUnheardNodes = cluster.WriteQuorum - 1
	// unheardNodeDivisor gives the share of a large cluster that may be unheard. Its new nodes and groups need more witnesses.
	unheardNodeDivisor = 4
	// maxEmptyVerifiers bounds the verifiers without a position, which cannot contradict any state. Some count, so that
	// nodes with lost disks can join where fewer than DataCount others are left.
	maxEmptyVerifiers = 2
)

var errIncomplete = api.NewError(api.ErrUnavailable,
	"the nodes that are unheard since the controllers started may have further allocations; `ostraka status` has the next step")

// countExpectedNodes includes those of which a recovery knows only the number.
func (s *state) countExpectedNodes() int {
	if s.header.isRecovering() {
		return max(len(s.nodes), s.header.Recovery.NodeCount) - len(s.removedNodes)
	}
	return len(s.nodes) - len(s.removedNodes)
}

func (s *state) isExpected(id cluster.NodeID) bool {
	return s.nodes[id] != nil && s.removedNodes[id] == nil
}

// countToleratedUnheardNodes returns the most nodes that can be unheard in a complete state.
func (s *state) countToleratedUnheardNodes() int {
	return max(maxUnheardNodes, s.countExpectedNodes()/unheardNodeDivisor)
}

// countRequiredWitnesses returns how many nodes it takes to verify the state, or to know its revocations.
func (s *state) countRequiredWitnesses() int {
	// The node that has shown the lost changes may have an old disk, and know of few others.
	if s.header.isRecovering() && s.header.Recovery.NodeCount > 0 {
		return cluster.DataCount
	}
	return min(cluster.DataCount, s.countExpectedNodes())
}

// isVerified reports whether nodes have verified the state since this process first loaded it. The state can
// go back only while a majority of the controllers is stopped, so a mere change of the leader needs no new verification.
func (s *state) isVerified() bool {
	return s.header.VerifiedTerm >= s.startTerm || s.countRequiredWitnesses() == 0
}

func (s *state) isComplete() bool { return s.isVerified() && !s.header.IsIncomplete }

// checkVerified refuses a request whose answer a lost change could contradict.
func (s *state) checkVerified() error {
	if s.isVerified() {
		return nil
	}
	return api.NewError(api.ErrUnavailable,
		"the controllers wait for %d nodes to verify that their state is current; `ostraka status` has the next step",
		s.countRequiredWitnesses())
}

// checkRecovered is checkVerified for a request that also needs a recovery to be finished.
func (s *state) checkRecovered() error {
	if s.header.isRecovering() {
		return errRecovering
	}
	return s.checkVerified()
}

// checkCurrent is checkRecovered for a request that relies on the absence of a record.
func (s *state) checkCurrent() error {
	if err := s.checkRecovered(); err != nil || s.isComplete() {
		return err
	}
	return errIncomplete
}

// checkRecovered is state.checkRecovered, after the earlier operations of the batch.
func (t *transaction) checkRecovered() error {
	if t.header.isRecovering() {
		return errRecovering
	}
	return t.base.checkVerified()
}

// checkCurrent is state.checkCurrent, after the earlier operations of the batch.
func (t *transaction) checkCurrent() error {
	if err := t.checkRecovered(); err != nil || t.base.isComplete() {
		return err
	}
	return errIncomplete
}

// evidenceSet has what a node has shown to this leader without contradicting its state.
type evidenceSet uint8

const (
	evidenceCall evidenceSet = 1 << iota
	evidencePosition
	evidenceRecords
	// evidenceEmptyDisk voids evidenceRecords, because the node has all its records from this state.
	evidenceEmptyDisk
)

func (e evidenceSet) hasOwnRecords() bool {
	return e&(evidenceRecords|evidenceEmptyDisk) == evidenceRecords
}

// verifiers has the evidence of one term.
type verifiers struct {
	mutex sync.Mutex
	term  uint64
	nodes map[cluster.NodeID]evidenceSet
}

// addEvidence returns all evidence of the node.
func (v *verifiers) addEvidence(term uint64, id cluster.NodeID, added evidenceSet) evidenceSet {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.term != term {
		v.term, v.nodes = term, map[cluster.NodeID]evidenceSet{}
	}
	v.nodes[id] |= added
	return v.nodes[id]
}

func (v *verifiers) evaluateState(s *state) (isVerified, isComplete bool) {
	if s.isComplete() {
		return true, true
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	positionCount, emptyCount := 0, 0
	for id, shown := range v.nodes {
		if shown&evidencePosition != 0 {
			positionCount++
		}
		if s.isExpected(id) && shown&evidenceEmptyDisk != 0 && shown&evidencePosition != 0 {
			// It has registered, which has made its previous disk old.
			emptyCount++
		}
	}
	isVerified = s.isVerified() || min(len(v.nodes), positionCount+maxEmptyVerifiers) >= s.countRequiredWitnesses()
	// A write whose other holders are empty needs DataCount of the absent nodes. A recovery counts its witnesses itself.
	unheardCount := v.countUnheardNodes(s)
	if s.header.isRecovering() || unheardCount <= maxUnheardNodes || unheardCount-emptyCount < cluster.DataCount {
		return isVerified, true
	}
	return isVerified, unheardCount <= s.countToleratedUnheardNodes() && v.hasHeardEveryGroup(s)
}

// hasAllGroups reports whether a heard node has witnessed each group that has an acknowledged write.
func (v *verifiers) hasAllGroups(s *state) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.countUnheardNodes(s) <= s.countToleratedUnheardNodes()
}

// countUnheardNodes requires the mutex.
func (v *verifiers) countUnheardNodes(s *state) int {
	unheardCount := s.countExpectedNodes()
	for id, shown := range v.nodes {
		if s.isExpected(id) && shown.hasOwnRecords() {
			unheardCount--
		}
	}
	return unheardCount
}

// hasHeardEveryGroup requires the mutex.
func (v *verifiers) hasHeardEveryGroup(s *state) bool {
	for _, group := range s.groups {
		if !v.hasHeardQuorum(group) {
			return false
		}
	}
	return true
}

// hasHeardQuorum requires the mutex. Any DataCount members include a holder of each write, and a voter of the group's next epoch.
func (v *verifiers) hasHeardQuorum(group *cluster.Group) bool {
	heardCount := 0
	for _, member := range group.Members {
		if v.nodes[member.Node].hasOwnRecords() {
			heardCount++
		}
	}
	return heardCount >= cluster.DataCount
}

// listUnheardGroups returns, in order, the groups of which an absent member may have a later record than any heard one.
func (v *verifiers) listUnheardGroups(s *state) (ids []cluster.GroupID) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	isAbsent := func(member cluster.Member) bool {
		return v.nodes[member.Node] == 0 && s.removedNodes[member.Node] == nil
	}
	for id, group := range s.groups {
		if !v.hasHeardQuorum(group) && slices.ContainsFunc(group.Members[:], isAbsent) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// updateHeader reports whether the evidence has changed h, which is a copy of the header of s or a successor.
func (v *verifiers) updateHeader(s *state, h *header, term uint64) (isChanged bool) {
	isVerified, isComplete := v.evaluateState(s)
	// An earlier operation of the batch may have forced the verification.
	if !isVerified || (h.VerifiedTerm == term && !h.IsIncomplete) {
		return false
	}
	var unheardGroups []cluster.GroupID
	if !isComplete {
		unheardGroups = v.listUnheardGroups(s)
	} else if !h.Recovery.IsActive {
		h.ProvisionalProofs = nil
	}
	hasAllGroups := !isComplete && v.hasAllGroups(s)
	isChanged = h.VerifiedTerm != term || isComplete || !slices.Equal(h.UnheardGroups, unheardGroups) || h.HasAllGroups != hasAllGroups
	h.VerifiedTerm, h.IsIncomplete, h.UnheardGroups, h.HasAllGroups = term, !isComplete, unheardGroups, hasAllGroups
	return isChanged
}

// findMajorityStartTerm returns the term since which the answers show a majority of the controllers to have run, or 0.
// The state cannot have gone back since then, so a controller that starts beside them needs no new verification.
func findMajorityStartTerm(answers map[string]positions, controllerCount int) uint64 {
	var terms []uint64
	for _, answer := range answers {
		if answer.Reply.StartTerm != 0 {
			terms = append(terms, answer.Reply.StartTerm)
		}
	}
	if len(terms) <= controllerCount/2 {
		return 0
	}
	slices.Sort(terms)
	return terms[controllerCount/2]
}

// addVerifier runs on the leader. Each leader records its term, for the controllers that start during it.
func (c *controller) addVerifier(ctx context.Context, id cluster.NodeID, added evidenceSet) (evidenceSet, error) {
	term := c.member.etcd.Server.Term()
	shown := c.verifiers.addEvidence(term, id, added)
	if !readState(c.mirror, func(s *state) bool { return c.verifiers.updateHeader(s, new(s.header), term) }) {
		return shown, nil
	}
	return shown, c.writer.write(ctx, func(t *transaction) error {
		if c.verifiers.updateHeader(t.base, &t.header, term) {
			t.putHeader()
		}
		return nil
	})
}

// admitPosition runs on the leader, before a node's registration or heartbeat.
func (c *controller) admitPosition(ctx context.Context, from caller, position api.HistoryPosition) error {
	err := c.mirror.verify(ctx, func(s *state) error { return s.checkPosition(from, position) })
	if err != nil || from.kind != nodes {
		return err
	}
	added := evidencePosition
	if position == (api.HistoryPosition{}) {
		added = evidenceEmptyDisk
	}
	// The need is read first, so that the node which verifies the state submits its names too.
	needsRecords := readState(c.mirror, func(s *state) bool { return !s.isComplete() && !s.header.isRecovering() })
	shown, err := c.addVerifier(ctx, cluster.NodeID(from.ID), added)
	if err == nil && needsRecords && shown&(evidenceRecords|evidenceEmptyDisk) == 0 {
		return api.NewError(api.ErrWitnessRequired, "the controllers have started, and compare their state with the records of %s", from.Peer)
	}
	return err
}

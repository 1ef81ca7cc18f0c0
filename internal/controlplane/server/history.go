package server

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// The controllers cannot tell by themselves that their state is old, so the nodes witness it. Each leader writes on a branch
// with a random ID, and each node keeps the position of the last map that it saw. A position that the state does not
// include proves that changes are lost, and starts a recovery. After a start of the controllers, the state is unverified
// until enough nodes have shown their positions, and nothing is issued or answered that a lost change could contradict.

// maxSerialLeap bounds the random leap of the allocation serial at each branch. It keeps serials exact in
// JavaScript for thousands of leaders.
const maxSerialLeap = 1 << 40

// branchRecord is a branch that is no longer written.
type branchRecord struct {
	// End is the last position of the branch that this history includes.
	End api.HistoryPosition `json:"end"`
	// IsTruncated means that a node has shown a position after End, and that this has started a recovery.
	IsTruncated bool `json:"is_truncated,omitempty"`
}

func (s *state) getPosition() api.HistoryPosition {
	return api.HistoryPosition{Branch: s.header.Branch, Revision: s.revision, ChangeSerial: s.header.ChangeSerial}
}

// includesPosition reports whether the state has every change up to position.
func (s *state) includesPosition(position api.HistoryPosition) bool {
	var end api.HistoryPosition
	if position.Branch == s.header.Branch {
		end = s.getPosition()
	} else if branch := s.branches[position.Branch]; branch != nil {
		end = branch.End
	}
	return position.Revision <= end.Revision && position.ChangeSerial <= end.ChangeSerial
}

// startBranch makes the transaction the first of a new branch. The serial leaps because a lost branch may have
// continued from the same serial, in the moment before its end that no node has witnessed.
func (t *transaction) startBranch() {
	t.branches.put(t.header.Branch, branchRecord{End: t.base.getPosition()})
	t.header.Branch = rand.Uint64() | 1
	if t.base.header.FormatVersion == 0 {
		t.header.Origin = t.header.Branch
	}
	t.header.LastSerial += rand.Uint64N(maxSerialLeap)
	// Release 0.1.0 did not count the groups.
	for id := range t.base.groups {
		t.header.LastGroupID = max(t.header.LastGroupID, id)
	}
}

// countRequiredWitnesses returns how many nodes it takes to verify the state, or to know its revocations.
func (s *state) countRequiredWitnesses() int {
	return min(cluster.DataCount, len(s.nodes)-len(s.removedNodes))
}

// isVerified reports whether nodes have verified the state since this process first loaded it. The state can
// go back only while a majority of the controllers is stopped, so a mere change of the leader needs no new verification.
func (s *state) isVerified() bool {
	return s.header.VerifiedTerm >= s.startTerm || s.countRequiredWitnesses() == 0
}

// checkVerified refuses a request whose answer a lost change could contradict.
func (s *state) checkVerified() error {
	if s.isVerified() {
		return nil
	}
	return api.NewError(api.ErrUnavailable,
		"the controllers wait for %d nodes to verify that their state is current; `ostraka status` has the next step",
		s.countRequiredWitnesses())
}

// checkCurrent is checkVerified for a request that also needs a recovery to be finished.
func (s *state) checkCurrent() error {
	if s.header.isRecovering() {
		return errRecovering
	}
	return s.checkVerified()
}

// maxEmptyVerifiers bounds the verifiers without a position, which cannot contradict any state. Some count, so that
// nodes with lost disks can join where fewer than DataCount others are left.
const maxEmptyVerifiers = 2

// verifiers has the nodes that have contacted this leader without contradicting its state.
type verifiers struct {
	mutex sync.Mutex
	term  uint64
	// nodes is true for those that have shown a position.
	nodes map[cluster.NodeID]bool
}

func (v *verifiers) addNode(term uint64, id cluster.NodeID, hasPosition bool) (nodeCount int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.term != term {
		v.term, v.nodes = term, map[cluster.NodeID]bool{}
	}
	v.nodes[id] = v.nodes[id] || hasPosition
	for _, isWitness := range v.nodes {
		if isWitness {
			nodeCount++
		}
	}
	return min(len(v.nodes), nodeCount+maxEmptyVerifiers)
}

// addVerifier runs on the leader, for a node whose position the state includes.
func (c *controller) addVerifier(ctx context.Context, id cluster.NodeID, position api.HistoryPosition) error {
	term := c.member.etcd.Server.Term()
	// Each leader records its term, for the controllers that start during it.
	isDue := readState(c.mirror, func(s *state) bool {
		if s.header.VerifiedTerm == term {
			return false
		}
		return c.verifiers.addNode(term, id, position != api.HistoryPosition{}) >= s.countRequiredWitnesses() || s.isVerified()
	})
	if !isDue {
		return nil
	}
	return c.writer.write(ctx, func(t *transaction) error {
		t.header.VerifiedTerm = term
		t.putHeader()
		return nil
	})
}

// checkPosition keeps a map from a process that has seen a later state. With an earlier
// map, a node could erase groups that it has joined, vote in groups that it has left, and honour revoked keys.
func (s *state) checkPosition(from caller, position api.HistoryPosition) error {
	if from.kind != nodes {
		return s.checkClientPosition(position)
	}
	isAwaited := s.header.isRecovering() && s.getWitness(cluster.NodeID(from.ID)) == nil
	if isAwaited || !s.includesPosition(position) {
		return api.NewError(api.ErrWitnessRequired, "the controllers may lack changes that %s has seen", from.Peer)
	}
	return nil
}

// checkClientPosition makes a client that has seen a later state keep it until the nodes have been heard, since it has no records to offer.
func (s *state) checkClientPosition(position api.HistoryPosition) error {
	hasHeardNodes := s.isVerified() && !s.mayHaveLostEverything()
	if hasHeardNodes || s.includesPosition(position) {
		return nil
	}
	return api.NewError(api.ErrUnavailable, "the controllers lack changes that this client has seen, and wait for the nodes")
}

// mayHaveLostEverything is true while the state is that of a new cluster, to which the nodes with data may have yet to call.
func (s *state) mayHaveLostEverything() bool {
	return s.header.LastGroupID == 0 && len(s.nodes) < cluster.MemberCount
}

func (c *controller) checkClientPosition(r *http.Request) error {
	encoded := r.Header.Get(api.PositionHeader)
	if encoded == "" {
		return nil
	}
	var position api.HistoryPosition
	if err := json.Unmarshal([]byte(encoded), &position); err != nil {
		return api.NewError(api.ErrInvalidArgument, "decode header %s: %v", api.PositionHeader, err)
	}
	return c.mirror.verify(r.Context(), func(s *state) error { return s.checkClientPosition(position) })
}

// admitPosition runs on the leader, before a node's registration or heartbeat.
func (c *controller) admitPosition(ctx context.Context, from caller, position api.HistoryPosition) error {
	err := c.mirror.verify(ctx, func(s *state) error { return s.checkPosition(from, position) })
	if err != nil || from.kind != nodes {
		return err
	}
	return c.addVerifier(ctx, cluster.NodeID(from.ID), position)
}

package server

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// The controllers cannot tell by themselves that their state is old, so the nodes witness it. Each leader writes on a branch
// with a random ID, and each node keeps the position of the last map that it saw. A position that the state does not
// include proves that changes are lost, and starts a recovery.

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

// checkPosition keeps a map from a process that has seen a later state. With an earlier
// map, a node could erase groups that it has joined, vote in groups that it has left, and honour revoked keys.
func (s *state) checkPosition(from caller, position api.HistoryPosition) error {
	if from.kind != nodes {
		return s.checkClientPosition(position)
	}
	isAwaited := s.header.Recovery.IsActive && s.getWitness(cluster.NodeID(from.ID)) == nil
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

package state

import (
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// The controllers cannot tell by themselves that their state is old, so the nodes record it. Each leader writes on a branch
// with a random ID, and each node keeps the position of the last map that it saw. A position that the state does not
// include proves that changes are lost, and starts a recovery.

// maxSerialLeap bounds the random leap of the allocation serial at each branch. It keeps serials exact in
// JavaScript for thousands of leaders.
const maxSerialLeap = 1 << 40

// BranchRecord is a branch that is no longer written.
type BranchRecord struct {
	// End is the last position of the branch that this history includes.
	End api.HistoryPosition `json:"end"`
	// IsTruncated means that a node has shown a position after End, and that this has started a recovery.
	IsTruncated bool `json:"is_truncated,omitempty"`
}

// GetPosition identifies the state in the history.
func (s *State) GetPosition() api.HistoryPosition {
	return api.HistoryPosition{Branch: s.Header.Branch, Revision: s.Revision, ChangeSerial: s.Header.ChangeSerial}
}

// IncludesPosition reports whether the state has every change up to position.
func (s *State) IncludesPosition(position api.HistoryPosition) bool {
	var end api.HistoryPosition
	if position.Branch == s.Header.Branch {
		end = s.GetPosition()
	} else if branch := s.Branches[position.Branch]; branch != nil {
		end = branch.End
	}
	return position.Revision <= end.Revision && position.ChangeSerial <= end.ChangeSerial
}

// StartBranch makes the transaction the first of a new branch. The serial leaps because a lost branch may have
// continued from the same serial, in the moment before its end that no node has recorded.
func (t *Transaction) StartBranch() {
	t.Branches.Put(t.Header.Branch, BranchRecord{End: t.Base.GetPosition()})
	t.Header.Branch = t.Random.Uint64() | 1
	if t.Base.Header.FormatVersion == 0 {
		t.Header.Origin, t.Header.IsNew = t.Header.Branch, true
	}
	t.Header.LastSerial += t.Random.Uint64N(maxSerialLeap)
	// Release 0.1.0 did not count the groups.
	for id := range t.Base.Groups {
		t.Header.LastGroupID = max(t.Header.LastGroupID, id)
	}
}

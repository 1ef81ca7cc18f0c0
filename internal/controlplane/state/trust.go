package state

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// ErrRecovering refuses a request until a recovery has advanced.
var ErrRecovering = api.NewError(api.ErrUnavailable,
	"the controllers are recovering their state from the nodes; `ostraka status` shows what they wait for")

var errIncomplete = api.NewError(api.ErrUnavailable,
	"the nodes that are unheard since the controllers started may have further allocations; `ostraka status` has the next step")

// CountExpectedNodes includes those of which a recovery knows only the number.
func (s *State) CountExpectedNodes() int {
	if s.Header.IsRecovering() {
		return max(len(s.Nodes), s.Header.Recovery.NodeCount) - len(s.RemovedNodes)
	}
	return len(s.Nodes) - len(s.RemovedNodes)
}

// CountRequiredVerifiers returns how many nodes it takes to verify the state, or to know its revocations.
func (s *State) CountRequiredVerifiers() int {
	// The node that has shown the lost changes may have an old disk, and know of few others.
	if s.Header.IsRecovering() && s.Header.Recovery.NodeCount > 0 {
		return cluster.DataCount
	}
	return min(cluster.DataCount, s.CountExpectedNodes())
}

// IsVerified reports whether nodes have verified the state since this process first loaded it. The state can
// go back only while a majority of the controllers is stopped, so a mere change of the leader needs no new verification.
func (s *State) IsVerified() bool {
	return s.Header.VerifiedTerm >= s.StartTerm || s.CountRequiredVerifiers() == 0
}

// IsComplete reports whether the state may deny a name.
func (s *State) IsComplete() bool { return s.IsVerified() && !s.Header.IsIncomplete }

// CheckVerified refuses a request whose answer a lost change could contradict.
func (s *State) CheckVerified() error {
	if s.IsVerified() {
		return nil
	}
	return api.NewError(api.ErrUnavailable,
		"the controllers wait for %d nodes to verify that their state is current; `ostraka status` has the next step",
		s.CountRequiredVerifiers())
}

// CheckRecovered is CheckVerified for a request that also needs a recovery to be finished.
func (s *State) CheckRecovered() error {
	if s.Header.IsRecovering() {
		return ErrRecovering
	}
	return s.CheckVerified()
}

// CheckCurrent is CheckRecovered for a request that relies on the absence of a record.
func (s *State) CheckCurrent() error {
	if err := s.CheckRecovered(); err != nil || s.IsComplete() {
		return err
	}
	return errIncomplete
}

// CheckRecovered is state.CheckRecovered, after the earlier operations of the batch.
func (t *Transaction) CheckRecovered() error {
	if t.Header.IsRecovering() {
		return ErrRecovering
	}
	return t.Base.CheckVerified()
}

// CheckCurrent is state.CheckCurrent, after the earlier operations of the batch.
func (t *Transaction) CheckCurrent() error {
	if err := t.CheckRecovered(); err != nil || t.Base.IsComplete() {
		return err
	}
	return errIncomplete
}

package history

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// HasOtherBallot reports whether the batch at version, in the history that ends with state, was certainly not created under ballot.
// ballot must be one of format 3 or later. The result is false if a prune has deleted the evidence.
func HasOtherBallot(reader kv.Reader, allocation cluster.AllocationID, state *State, version uint64, ballot cluster.Ballot) bool {
	if version > state.Head.Version || state.Deleted {
		return false
	}
	if record, isFound := LoadRecord(reader, allocation, version); isFound {
		return record.GetBallot() != ballot
	}
	var window lineageWindow
	if value := reader.Get(keyBuilder{allocation}.makeLineageKey(0)); value != nil {
		decodeStored(value, &window)
	}
	isInWindow := window.runCount < maxLineageRuns || version >= window.firstVersion
	hasRunsOfBallot := window.epoch < ballot.Epoch || (window.epoch == ballot.Epoch && isInWindow)
	return hasRunsOfBallot && FindPrunedBallot(reader, allocation, state, version) != ballot
}

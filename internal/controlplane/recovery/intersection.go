package recovery

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// The recorders of a change sync it before it is acknowledged, and the verifiers of a state call before it is trusted.
// The two sets share more than MaxForgetfulRecorders nodes, so a verifier contradicts each state that lacks an acknowledged change.
// journal/recorders-and-verifiers.md has the alternatives.

const (
	// MaxForgetfulRecorders is the number of a change's recorders that may return with an old or empty disk.
	MaxForgetfulRecorders = 2
	// unreportedNodeDivisor gives the share of a large cluster that a complete state may leave unreported.
	unreportedNodeDivisor = 4
)

// CountRequiredVerifiers returns how many nodes it takes to verify the state, or to know its revocations.
// It is about half, like CountRequiredRecorders, so that neither waits in an outage that leaves most groups readable.
func CountRequiredVerifiers(s *state.State) int {
	nodeCount := countExpectedNodes(s)
	return min(nodeCount, max(cluster.DataCount, nodeCount-nodeCount/2+1))
}

// CountRequiredRecorders returns how many nodes must sync a change on which a verified state relies, such as a revocation.
func CountRequiredRecorders(s *state.State) int {
	return countRecorders(s, countExpectedNodes(s)-CountRequiredVerifiers(s))
}

// CountToleratedUnreportedNodes returns the most nodes that a complete state may leave unreported, if it has heard each group.
func CountToleratedUnreportedNodes(s *state.State) int {
	return max(cluster.WriteQuorum-1, countExpectedNodes(s)/unreportedNodeDivisor)
}

// CountGroupRecorders returns how many nodes must sync a new group, on whose absence only a complete state relies.
// It is 0 if the write quorum that stores the allocation's name suffices.
func CountGroupRecorders(s *state.State) int {
	recorderCount := min(CountRequiredRecorders(s), countRecorders(s, CountToleratedUnreportedNodes(s)))
	if recorderCount <= cluster.WriteQuorum {
		return 0
	}
	return recorderCount
}

func countRecorders(s *state.State, unreportedCount int) int {
	return min(countExpectedNodes(s), unreportedCount+MaxForgetfulRecorders+1)
}

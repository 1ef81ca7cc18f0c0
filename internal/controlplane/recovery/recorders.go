package recovery

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// The recorders of a change sync their position before it is acknowledged. They outnumber the nodes that may be unreported when the
// state is relied on, by more than maxForgetfulRecorders. So a node contradicts each state that lacks an acknowledged change.
// journal/bugs/recorders-and-verifiers.md has the alternatives.

const (
	// maxForgetfulRecorders is the number of a change's recorders that may return with an old or empty disk.
	maxForgetfulRecorders = 2
	// unreportedNodeDivisor gives the share of a large cluster that a verification may leave unreported: one of three racks.
	unreportedNodeDivisor = 3
)

// CountMinVerifiers is a lower bound of the nodes that verify s, or any state with fewer nodes that has a group.
func CountMinVerifiers(s *state.State) int { return min(cluster.DataCount, countExpectedNodes(s)) }

// CountToleratedUnreportedNodes returns the most nodes that may be unreported while a verification denies a name or a key.
func CountToleratedUnreportedNodes(s *state.State) int {
	return max(cluster.WriteQuorum-1, (countExpectedNodes(s)+unreportedNodeDivisor-1)/unreportedNodeDivisor)
}

// CountRequiredRecorders returns how many nodes must record a change on which only the phases with DenyKey rely.
func CountRequiredRecorders(s *state.State) int {
	return countRecorders(s, CountToleratedUnreportedNodes(s), maxForgetfulRecorders)
}

// CountPauseRecorders is CountRequiredRecorders for a pause or resumption of repair. It has no margin for old disks,
// because operators pause repair while many nodes are down, and the loss of a pause destroys nothing.
func CountPauseRecorders(s *state.State) int {
	return countRecorders(s, CountToleratedUnreportedNodes(s), 0)
}

// CountCatalogRecorders is CountRequiredRecorders for a change that a write quorum of members stores anyway. It is 0 if those suffice.
func CountCatalogRecorders(s *state.State) int {
	if count := CountRequiredRecorders(s); count > cluster.WriteQuorum {
		return count
	}
	return 0
}

func countRecorders(s *state.State, maxUnreportedCount, forgetfulCount int) int {
	nodeCount := countExpectedNodes(s)
	return min(nodeCount, min(maxUnreportedCount, nodeCount-CountMinVerifiers(s))+forgetfulCount+1)
}

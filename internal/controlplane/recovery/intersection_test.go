package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func TestRecordersAndVerifiersShareThreeNodesAndTolerateFourFailures(t *testing.T) {
	s := state.NewState()
	for nodeCount := 1; nodeCount <= 3000; nodeCount++ {
		s.ApplyNode(&cluster.Node{ID: cluster.NodeID(nodeCount)})
		recorderCount, verifierCount := CountRequiredRecorders(s), CountRequiredVerifiers(s)
		require.GreaterOrEqual(t, recorderCount+verifierCount-nodeCount, min(3, nodeCount), "nodeCount %d", nodeCount)
		if nodeCount < cluster.MemberCount {
			continue
		}
		unreportedCount := min(nodeCount-verifierCount, CountToleratedUnreportedNodes(s))
		require.GreaterOrEqual(t, max(CountGroupRecorders(s), cluster.WriteQuorum)-unreportedCount, 3, "nodeCount %d", nodeCount)
		require.LessOrEqual(t, verifierCount, nodeCount-state.MaxReplacedCount)
		require.LessOrEqual(t, recorderCount, max(cluster.WriteQuorum, nodeCount-state.MaxReplacedCount))
	}
}

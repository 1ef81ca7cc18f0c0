package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

var (
	newBuild = cluster.Build{Release: "new", MinVersion: 2, MaxVersion: 3}
)

// newUpgradedState has version 2, and ten nodes and a gateway that have registered with newBuild.
func newUpgradedState() *state.State {
	s := state.NewState()
	s.Header = state.Header{ClusterVersion: 2, LastGroupID: 1, ChangeSerial: 1}
	for id := cluster.NodeID(1); id <= cluster.MemberCount; id++ {
		s.ApplyNode(&cluster.Node{ID: id, Name: fmt.Sprint("node-", id), Build: newBuild})
	}
	s.ApplyGateway(&cluster.Gateway{ID: 1, Name: "gateway-1", Build: newBuild})
	return s
}

func TestRecoveryTakesTheHighestRecordedVersion(t *testing.T) {
	merge := state.NewTransaction(newUpgradedState(), nil)
	for _, version := range []wire.Version{0, 3, 2} {
		mergePosition(merge, api.Progress{ClusterVersion: version})
	}
	require.EqualValues(t, 3, merge.Header.ClusterVersion)
	require.Contains(t, merge.Writes, state.HeaderKey)
}

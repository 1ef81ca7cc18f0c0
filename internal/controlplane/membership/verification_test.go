package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

func TestLostStateEndsTheFirstDiskAlsoInARepeatedRegistration(t *testing.T) {
	s, node := state.NewState(), cluster.Node{ID: 1, Name: "node", Build: wire.GetBuild()}
	s.Header.ClusterVersion = wire.MinVersion
	register := func(previous, incarnation uint64) (isFirstDisk bool) {
		proof := api.StartupProof{Previous: previous, DiskPosition: api.DiskPosition{Incarnation: incarnation}}
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
			require.NoError(t, getError(StartIncarnation(pending, node, proof, nil)))
		})
		return s.Disks[node.ID].IsFirstDisk
	}
	require.True(t, register(0, 1), "first start")
	require.True(t, register(1, 2), "restart")
	require.False(t, register(0, 3), "empty disk")
	require.False(t, register(0, 3), "repetition")
}

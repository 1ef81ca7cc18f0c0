package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestRelayedBatchRequiresRightsOfItsSender(t *testing.T) {
	for lacksAdminRights, expectedVersion := range map[bool]uint64{true: 0, false: 1} {
		c, client := startCluster(t)
		accept, _ := makeAccept(client, history.Head{}, history.Change{Kind: history.ChangePrune})
		client.LacksAdminRights = lacksAdminRights
		request := &wire.RelayHistory{Allocation: client.Allocation, Batches: [][]byte{accept.Batches[0].Encoded}}
		require.NoError(t, client.CallNode(1, request, new(wire.StatusReply)))
		require.Equal(t, expectedVersion, c.Inspect(1, client.Allocation).Committed.Version)
	}
}

package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestConfirmationBySevenMembersReplacesDamagedFragment(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client, content := c.NewClient(c.CreateAllocation()), []byte("content")
	c.KillNodes(8, 9, 10)
	blob := client.StageBlob(content, 0b1111111)
	key := replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: blob.ID})
	c.Nodes[1].Store.Write([]kv.Mutation{{Key: key, Value: make([]byte, erasure.GetFragmentSize(len(content)))}})

	isConfirmed := false
	request := coordinator.ConfirmationRequest{Allocation: client.Allocation, Staged: []history.Blob{blob}, Timeout: time.Second}
	coordinator.ConfirmDurability(client.Environment, request, func(_ cluster.Epoch, err error) { isConfirmed = err == nil })
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return isConfirmed }))
	client.RequireFragments(0, blob, content)
}

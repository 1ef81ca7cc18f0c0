package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestWriteKeyCannotReplaceCommittedFragment(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	client.LacksAdminRights = true
	client.Put("file", "content")
	blob := client.GetBlob("file")
	c.Clock.Advance(time.Second)
	other := erasure.Encode(blob.ID, 0, []byte("changed"))[0]

	stage := &wire.Stage{Allocation: client.Allocation, Epoch: 1, Address: wire.FragmentAddress{Blob: blob.ID}, Fragment: other}
	require.NoError(t, client.CallNode(1, stage, new(wire.StatusReply)))
	client.RequireFragments(0, blob, []byte("content"))

	head, ballot := c.Inspect(1, client.Allocation).Committed, cluster.Ballot{}
	c.Nodes[1].Node.WithReplica(client.Allocation, func(locked *replica.Replica) { ballot = locked.GetHeader().Promised })
	for _, content := range []history.Content{{Size: blob.Size, Inline: blob.ID}, {Size: blob.Size, Staged: []history.Blob{blob}}} {
		operation := client.MakeChange(history.Change{Kind: history.ChangePut, Path: "other", Content: content}).Operation
		batch := history.Batch{Version: head.Version + 1, Parent: head.Hash, ID: operation.ID, Ballot: ballot}
		batch.Operations = []history.Operation{operation}
		payload, reply := wire.BatchPayload{Encoded: batch.Seal().Encoded}, new(wire.AcceptReply)
		if content.IsInline() {
			payload.Fragments = [][]byte{other}
		}
		accept := &wire.Accept{Allocation: client.Allocation, Ballot: ballot, Batches: []wire.BatchPayload{payload}}
		require.NoError(t, client.CallNode(1, accept, reply))
		require.Equal(t, wire.StatusInvalid, reply.Status)
		client.RequireFragments(0, blob, []byte("content"))
	}
}

package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

var fileQuery = history.Query{Kind: history.QueryFile, Path: "file"}

func startCluster(t *testing.T) (*nodetest.Cluster, *nodetest.Client) {
	c := nodetest.NewCluster(t, 1)
	return c, c.NewClient(c.CreateAllocation())
}

// recorder implements node.Responder.
type recorder struct {
	replies []codec.Value
	errors  []error
}

func (r *recorder) Reply(reply codec.Value) { r.replies = append(r.replies, reply) }
func (r *recorder) Fail(err error)          { r.errors = append(r.errors, err) }

func handleRequest(target *nodetest.Node, sender node.Sender, request wire.Request) *recorder {
	responder := &recorder{}
	target.Node.Handle(sender, request.GetKind(), codec.Encode(request), responder)
	return responder
}

// getStatus returns the first field of the only reply.
func (r *recorder) getStatus(t *testing.T) wire.Status {
	t.Helper()
	require.Empty(t, r.errors)
	require.Len(t, r.replies, 1)
	return wire.Status(codec.Encode(r.replies[0])[0])
}

// requestStatus sends request to node 1, and returns the status of its reply.
func requestStatus(t *testing.T, c *nodetest.Cluster, sender node.Sender, request wire.Request) wire.Status {
	t.Helper()
	responder := handleRequest(c.Nodes[1], sender, request)
	c.Clock.AdvanceUntil(time.Minute, func() bool { return len(responder.replies) > 0 })
	return responder.getStatus(t)
}

// makeWrites returns a valid request of each kind that needs the sync, in an order in which slot 0 accepts them.
func makeWrites(allocation cluster.AllocationID, epoch cluster.Epoch) []wire.Request {
	ballot, blob := cluster.Ballot{Epoch: epoch, Counter: 1}, cluster.UniqueID{Origin: 1, Sequence: 1}
	batch := (&history.Batch{Version: 1, ID: cluster.UniqueID{Origin: 1, Sequence: 2}, Ballot: ballot}).Seal()
	return []wire.Request{
		&wire.Prepare{Allocation: allocation, Ballot: ballot},
		&wire.Accept{Allocation: allocation, Ballot: ballot, Batches: []wire.BatchPayload{{Encoded: batch.Encoded}}},
		&wire.Certify{Allocation: allocation, Ballot: ballot, Head: batch.GetHead()},
		&wire.Stage{
			Allocation: allocation, Epoch: epoch, Address: wire.FragmentAddress{Blob: blob}, Fragment: erasure.Encode(blob, 0, []byte("data"))[0],
		},
	}
}

func makeReads(allocation cluster.AllocationID) []wire.Request {
	return []wire.Request{
		&wire.Read{Allocation: allocation, Query: fileQuery},
		&wire.FetchFragments{Allocation: allocation},
		&wire.FetchHistory{Allocation: allocation},
		&wire.Inspect{Allocation: allocation},
		&wire.Recover{Allocation: allocation},
	}
}

// leaveTentative writes a file whose Commit reaches nobody, and returns the decided head.
func leaveTentative(c *nodetest.Cluster, client *nodetest.Client) (decided history.Head) {
	c.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		commit, isCommit := request.(*wire.Commit)
		if isCommit {
			decided = commit.Decided
		}
		return isCommit
	}
	client.Put("file", "content")
	c.DropRequest = nil
	return decided
}

func TestWriteRepliesWaitForSync(t *testing.T) {
	c, client := startCluster(t)
	for _, request := range makeWrites(client.Allocation, 1) {
		responder := handleRequest(c.Nodes[1], client, request)
		require.Empty(t, responder.replies, "%T", request)
		c.Nodes[1].Store.Sync()
		require.Equal(t, wire.StatusOK, responder.getStatus(t), "%T", request)
	}
}

func TestEveryRequestNeedsItsGrant(t *testing.T) {
	c, client := startCluster(t)
	client.Grants[wire.AccessWrite] = false
	for _, request := range append(makeWrites(client.Allocation, 1), &wire.Commit{Allocation: client.Allocation}) {
		require.Equal(t, wire.StatusDenied, requestStatus(t, c, client, request), "%T", request)
	}
	require.Zero(t, c.Nodes[1].Store.GetWrittenPosition())
	for _, request := range makeReads(client.Allocation) {
		require.Equal(t, wire.StatusOK, requestStatus(t, c, client, request), "%T", request)
	}
	client.Grants[wire.AccessRead] = false
	for _, request := range makeReads(client.Allocation) {
		require.Equal(t, wire.StatusDenied, requestStatus(t, c, client, request), "%T", request)
	}
}

func TestUncachedGrantIsLookedUp(t *testing.T) {
	c, client := startCluster(t)
	client.Grants[wire.AccessRead] = false
	responder := handleRequest(c.Nodes[1], client, &wire.Inspect{Allocation: client.Allocation})
	client.Grants[wire.AccessRead] = true
	c.Clock.Advance(time.Second)
	require.Equal(t, wire.StatusOK, responder.getStatus(t))
}

func TestOnlyNodesMaySendRepairRequests(t *testing.T) {
	_, client := startCluster(t)
	requests := []wire.Request{&wire.Compare{Group: 1}, &wire.Announce{}, &wire.FetchStateTransfer{Allocation: client.Allocation}}
	for _, request := range requests {
		require.ErrorIs(t, client.CallNode(1, request, &wire.StatusReply{}), wire.ErrPermission, "%T", request)
	}
}

func TestPiggybackedCommitNeedsWriteGrant(t *testing.T) {
	c, client := startCluster(t)
	decided := leaveTentative(c, client)
	request := &wire.Read{Allocation: client.Allocation, Query: fileQuery, Decided: &decided}
	client.Grants[wire.AccessWrite] = false
	require.Equal(t, wire.StatusOK, requestStatus(t, c, client, request))
	require.Zero(t, c.Inspect(1, client.Allocation).Committed.Version)
	client.Grants[wire.AccessWrite] = true
	require.Equal(t, wire.StatusOK, requestStatus(t, c, client, request))
	require.Equal(t, decided, c.Inspect(1, client.Allocation).Committed)
}

func TestUnknownEpochOrGroupIsRefused(t *testing.T) {
	c, client := startCluster(t)
	requests := append(makeWrites(client.Allocation, 2), makeWrites(cluster.AllocationID{Group: 2, CreationEpoch: 1}, 1)...)
	requests = append(requests, &wire.Read{Allocation: cluster.AllocationID{Group: 1, CreationEpoch: 2}, Query: fileQuery})
	for _, request := range requests {
		require.Equal(t, wire.StatusNotReady, requestStatus(t, c, client, request), "%T", request)
	}
	require.Equal(t, len(requests), c.RefreshCount)
	require.Zero(t, c.Nodes[1].Store.GetWrittenPosition())
}

func TestFormerMemberServesOnlyFragments(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	blob := client.GetBlob("file")
	c.ReplaceMember(0, 11, memstore.New(memstore.SyncManual))
	for _, request := range append(makeWrites(client.Allocation, 2), &wire.Read{Allocation: client.Allocation, Query: fileQuery}) {
		require.Equal(t, wire.StatusNotMember, requestStatus(t, c, client, request), "%T", request)
	}
	reply := &wire.FetchFragmentsReply{}
	require.NoError(t, client.CallNode(1, &wire.FetchFragments{
		Allocation: client.Allocation, Addresses: []wire.FragmentAddress{{Blob: blob.ID}},
	}, reply))
	require.True(t, erasure.Verify(blob.ID, 0, 0, reply.Fragments[0]))
}

func TestStartingNodeServesOnlyPeersUntilTimeout(t *testing.T) {
	c, client := startCluster(t)
	c.Nodes[2].Pause()
	c.RestartNodes(1)
	for _, request := range append(makeWrites(client.Allocation, 1), makeReads(client.Allocation)...) {
		require.Equal(t, wire.StatusNotReady, requestStatus(t, c, client, request), "%T", request)
	}
	require.Equal(t, wire.StatusNotReady, requestStatus(t, c, c.Nodes[3].Process, makeWrites(client.Allocation, 1)[0]))
	for _, request := range []wire.Request{&wire.Compare{Group: 1}, &wire.FetchHistory{Allocation: client.Allocation}} {
		require.Equal(t, wire.StatusOK, requestStatus(t, c, c.Nodes[3].Process, request), "%T", request)
	}
	require.True(t, c.Clock.AdvanceUntil(1100*time.Millisecond, c.Nodes[1].Node.IsReady))
}

func TestNodeHasCaughtUpWhenItBecomesReady(t *testing.T) {
	c, client := startCluster(t)
	c.KillNodes(1)
	for i := range 40 {
		client.Put("file", fmt.Sprint(i))
	}
	c.RestartNodes(1)
	require.True(t, c.Clock.AdvanceUntil(100*time.Millisecond, c.Nodes[1].Node.IsReady))
	require.EqualValues(t, 40, c.Inspect(1, client.Allocation).Committed.Version)
}

func TestParkedReadEndsAtCommitOrTimeout(t *testing.T) {
	c, client := startCluster(t)
	decided := leaveTentative(c, client)
	reached := handleRequest(c.Nodes[1], client, &wire.Read{Allocation: client.Allocation, Query: fileQuery, MinVersion: 1})
	c.Clock.Advance(50 * time.Millisecond)
	unreached := handleRequest(c.Nodes[1], client, &wire.Read{Allocation: client.Allocation, Query: fileQuery, MinVersion: 2})
	// Pressure on the cache must not evict a replica that has parked reads.
	for range 200 {
		c.Inspect(1, c.CreateAllocation())
	}
	require.Empty(t, reached.replies)

	handleRequest(c.Nodes[1], client, &wire.Commit{Allocation: client.Allocation, Decided: decided})
	require.Equal(t, wire.StatusOK, reached.getStatus(t))
	require.EqualValues(t, 1, reached.replies[0].(*wire.ReadReply).AnswerVersion)
	c.Clock.Advance(99 * time.Millisecond)
	require.Empty(t, unreached.replies)
	c.Clock.Advance(time.Millisecond)
	require.Equal(t, wire.StatusOK, unreached.getStatus(t))
}

func TestEvictedReplicaKeepsPromiseAndTail(t *testing.T) {
	c, client := startCluster(t)
	leaveTentative(c, client)
	for range 200 {
		c.Inspect(1, c.CreateAllocation())
	}
	require.EqualValues(t, 1, c.Inspect(1, client.Allocation).TentativeBatches)
	require.Equal(t, wire.StatusPreempted, requestStatus(t, c, client, makeWrites(client.Allocation, 1)[0]))
}

func TestOversizedFetchIsRefused(t *testing.T) {
	c, client := startCluster(t)
	blob := client.PutStaged("large", make([]byte, erasure.StripeSize), cluster.AllSlots)
	repeated := &wire.FetchFragments{Allocation: client.Allocation}
	for range 64 {
		repeated.Addresses = append(repeated.Addresses, wire.FragmentAddress{Blob: blob.ID})
	}
	require.Equal(t, wire.StatusInvalid, requestStatus(t, c, client, repeated))
	numerous := &wire.FetchFragments{Allocation: client.Allocation, Addresses: make([]wire.FragmentAddress, 5000)}
	require.Equal(t, wire.StatusInvalid, requestStatus(t, c, client, numerous))
}

func TestMalformedRequestsGetExactlyOneAnswer(t *testing.T) {
	c, client := startCluster(t)
	random := rand.New(rand.NewPCG(1, 2))
	requests := append(makeWrites(client.Allocation, 1), makeReads(client.Allocation)...)
	requests = append(requests, &wire.Commit{Allocation: client.Allocation}, &wire.Compare{Group: 1},
		&wire.Announce{Groups: []cluster.GroupID{1}}, &wire.FetchStateTransfer{Allocation: client.Allocation})
	var responders []*recorder
	for range 5000 {
		request, responder := requests[random.IntN(len(requests))], &recorder{}
		kind, payload := request.GetKind(), codec.Encode(request)
		switch index := random.IntN(len(payload)); random.IntN(3) {
		case 0:
			payload = payload[:index]
		case 1:
			payload[index] = byte(random.Uint32())
		default:
			kind = wire.Kind(random.IntN(40))
		}
		c.Nodes[1].Node.Handle(c.Nodes[2].Process, kind, payload, responder)
		responders = append(responders, responder)
	}
	c.Clock.Advance(20 * time.Second)
	for _, responder := range responders {
		require.Equal(t, 1, len(responder.replies)+len(responder.errors))
	}
}

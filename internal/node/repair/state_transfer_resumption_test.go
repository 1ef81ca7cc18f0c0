package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// observedTransfer is a state transfer to node 10 with about 20 pages.
type observedTransfer struct {
	*nodetest.Cluster
	t      *testing.T
	client *nodetest.Client
	// source has received the last request for a page.
	source cluster.NodeID
	// requestCounts is indexed by the key that precedes the page, and digestCount counts the requests for its digest.
	requestCounts map[string]int
	digestCount   int
}

func startLongTransfer(t *testing.T) *observedTransfer {
	c, client := startCluster(t)
	pruneWithoutNode(c, client)
	for i := range 600 {
		submission := client.MakePut(fmt.Sprintf("padded%03d", i), "content")
		submission.Operation.Changes[0].Attributes = []history.Attribute{{Key: "padding", Value: fmt.Sprintf("%6000d", i)}}
		client.RequireApplied(submission)
	}
	c.Clock.Advance(time.Second)
	o := &observedTransfer{Cluster: c, t: t, client: client, requestCounts: map[string]int{}}
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		switch request := request.(type) {
		case *wire.FetchStateTransfer:
			o.source = to
			o.requestCounts[string(request.After)]++
		case *wire.FetchPageDigest:
			o.digestCount++
		}
		return false
	}
	return o
}

// advanceToPage returns once that many pages were requested. It writes meanwhile, so that no restarted peer has the same state.
func (o *observedTransfer) advanceToPage(pageCount int) {
	require.True(o.t, o.Clock.AdvanceUntil(time.Minute, func() bool { return len(o.requestCounts) >= pageCount }))
	o.client.Coordinator.Submit(o.client.MakePut("padded000", fmt.Sprint(pageCount)), func(history.Result, error) {})
}

func (o *observedTransfer) requireInstalled(expectedStartCount int) {
	o.RequireConverged(time.Minute)
	require.Equal(o.t, readReplicatedKeys(o.Cluster, 2), readReplicatedKeys(o.Cluster, 10))
	require.Equal(o.t, expectedStartCount, o.requestCounts[""])
}

func TestTwoWitnessesReadEachPage(t *testing.T) {
	o := startLongTransfer(t)
	o.RestartNodes(10)
	o.requireInstalled(1)
	// All eight read the first and the last.
	require.Greater(t, len(o.requestCounts), 15)
	require.Equal(t, 2*(len(o.requestCounts)-2)+2*8, o.digestCount)
}

func TestStateTransferContinuesWhileItsSourcesRestartInTurn(t *testing.T) {
	o := startLongTransfer(t)
	o.RestartNodes(10)
	for pageCount := 3; pageCount <= 13; pageCount += 2 {
		o.advanceToPage(pageCount)
		o.RestartNodes(o.source)
	}
	o.requireInstalled(1)
}

func TestStateTransferContinuesAfterARestartOfItsReceiver(t *testing.T) {
	for version, expectedStartCount := range map[wire.Version]int{4: 2, 5: 1} {
		o := startLongTransfer(t)
		o.ClusterVersions = map[cluster.NodeID]wire.Version{10: version}
		o.RestartNodes(10)
		o.advanceToPage(10)
		o.Nodes[10].Store.Sync()
		o.KillNodes(10, o.source)
		o.Clock.Advance(5 * time.Second)
		o.RestartNodes(10, o.source)
		o.requireInstalled(expectedStartCount)
	}
}

func TestStateTransferBeginsAgainOnceNoPeerHoldsItsState(t *testing.T) {
	o := startLongTransfer(t)
	o.RestartNodes(10)
	o.advanceToPage(10)
	o.Nodes[10].Store.Sync()
	o.KillNodes(10)
	o.client.RequireApplied(o.client.MakeChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "file"}))
	o.Clock.Advance(time.Minute)
	o.RestartNodes(10)
	o.requireInstalled(2)
}

// The wrong key is in a page that only two witnesses would read. One of them may have the same error as the source.
func TestWrongPageOfTwoMembersIsReplacedByAnotherSource(t *testing.T) {
	for offset := range cluster.NodeID(8) {
		o := startLongTransfer(t)
		key := append(kv.MakeKey(kv.SpaceFile, o.client.Allocation, 0), "padded300"...)
		expected, observe := o.Nodes[1].Store.Get(key), o.DropRequest
		o.DropRequest = func(from *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
			if request.GetKind() == wire.KindFetchStateTransfer && o.source == 0 {
				for _, id := range []cluster.NodeID{to, (to+offset)%9 + 1} {
					o.Nodes[id].Store.Write([]kv.Mutation{{Key: key, Value: o.Nodes[id].Store.Get(append(key[:len(key)-1:len(key)-1], '1'))}})
				}
			}
			return observe(from, to, request)
		}
		o.RestartNodes(10)
		require.True(t, o.Clock.AdvanceUntil(time.Minute, func() bool { return o.Nodes[10].Store.Get(key) != nil }))
		require.Equal(t, expected, o.Nodes[10].Store.Get(key))
		require.Equal(t, 1, o.requestCounts[""])
	}
}

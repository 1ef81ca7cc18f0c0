package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// statusCounts implements node.Responder.
type statusCounts map[wire.Status]int

func (c statusCounts) Fail(err error) { panic(err) }

func (c statusCounts) Reply(reply codec.Value) {
	switch reply := reply.(type) {
	case *wire.ReadReply:
		c[reply.Status]++
	case *wire.AcceptReply:
		c[reply.Status]++
	default:
		c[reply.(*wire.StatusReply).Status]++
	}
}

// sendColdRequests sends request count times while every read misses, and runs no worker.
func (m *member) sendColdRequests(disk *scriptedDisk, request wire.Request, count int) statusCounts {
	counts, payload := statusCounts{}, codec.Encode(request)
	disk.isCold = true
	for range count {
		m.node.Handle(m.cluster.Nodes[2].Process, request.GetKind(), payload, counts)
	}
	disk.isCold = false
	return counts
}

func TestWritesBeyondTheLimitOfAReplicaAreRefused(t *testing.T) {
	const limit = 4096
	m, disk := startScriptedMember(t)
	accept := m.makeSave("second", "file")
	counts := m.sendColdRequests(disk, accept, limit+1)
	require.Equal(t, statusCounts{wire.StatusNotReady: 1}, counts)
	require.Equal(t, statusCounts{wire.StatusNotReady: 1}, m.sendColdRequests(disk, m.makeCommit(), 1))
	require.Len(t, disk.tasks, 1)
	m.requireFile(m.sendRequest(m.makeRead("file", false)), "first")

	disk.runTasks()
	require.Equal(t, statusCounts{wire.StatusOK: limit, wire.StatusNotReady: 1}, counts)
	m.saveFiles("the third", "file")
	m.requireFile(m.sendRequest(m.makeRead("file", false)), "the third")
}

// Requests without a reply, and those of closed connections, are outside the limits of any connection.
func TestRequestsBeyondTheBudgetOfANodeAreRefused(t *testing.T) {
	const budget, overhead = 256 << 20, 4 << 10
	m, disk := startScriptedMember(t)
	blob := cluster.UniqueID{Origin: 1 << 60, Sequence: 1001}
	fragment := erasure.Encode(blob, 0, make([]byte, 1<<20))[0]
	stage := &wire.Stage{Allocation: m.allocation, Epoch: 1, Address: wire.FragmentAddress{Blob: blob}, Fragment: fragment}
	// Each further case also shows that the earlier answers have returned the whole budget.
	for _, test := range []struct {
		request wire.Request
		size    int
	}{{m.makeRead("file", false), len("file")}, {stage, len(codec.Encode(stage))}, {m.makeRead("file", false), len("file")}} {
		limit := budget / (test.size + overhead)
		counts := m.sendColdRequests(disk, test.request, limit+1)
		require.Equal(t, statusCounts{wire.StatusNotReady: 1}, counts)
		m.requireFile(m.sendRequest(m.makeRead("file", false)), "first")
		disk.runTasks()
		require.Equal(t, statusCounts{wire.StatusOK: limit, wire.StatusNotReady: 1}, counts)
	}
}

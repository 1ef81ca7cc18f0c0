package test

import (
	"crypto/md5"
	"crypto/tls"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/codec"
	"github.com/picoleta/ostraka/internal/control"
	"github.com/picoleta/ostraka/internal/devcluster/clustertest"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/realtime"
	"github.com/picoleta/ostraka/internal/rpc"
	"github.com/picoleta/ostraka/internal/security"
)

// crashingClient is the production coordinator on a transport that can stop in mid-write.
// To the nodes, that is the same as a client process that dies.
type crashingClient struct {
	t           *testing.T
	transport   *crashingTransport
	environment *protocol.Environment
	coordinator *protocol.Coordinator
	group       *cluster.Group
}

func newCrashingClient(t *testing.T, c *clustertest.Cluster, allocationName string) *crashingClient {
	t.Helper()
	return newCrashingClientWithConfig(t, c.GetManifest().Config, allocationName)
}

func newCrashingClientWithConfig(t *testing.T, configPath, allocationName string) *crashingClient {
	t.Helper()
	config, err := security.LoadClientConfig(configPath)
	require.NoError(t, err)
	credentials, err := config.NewCredentials()
	require.NoError(t, err)
	directory, err := control.Connect(t.Context(), control.Config{Controllers: config.Controllers, Credentials: credentials})
	require.NoError(t, err)
	t.Cleanup(directory.Close)
	allocation, err := directory.ResolveAllocation(t.Context(), allocationName)
	require.NoError(t, err)

	clusterMap, _ := directory.WatchMap()
	pool := rpc.NewPool(rpc.PoolConfig[cluster.NodeID]{Resolve: func(node cluster.NodeID) (string, *tls.Config, error) {
		return clusterMap.Nodes[node].Address, credentials.NewNodeClientConfig(node), nil
	}})
	t.Cleanup(pool.Close)
	transport := &crashingTransport{Pool: pool, replies: make(chan error, cluster.MemberCount)}
	environment := realtime.NewEnvironment(transport, directory)
	coordinator := protocol.NewCoordinator(environment, allocation.ID, protocol.CoordinatorOptions{})
	return &crashingClient{t, transport, environment, coordinator, directory.GetGroup(allocation.ID.Group)}
}

// startPut submits a put of an inline file, and returns the channel of its result.
func (c *crashingClient) startPut(path string, content []byte) <-chan error {
	change := history.Change{Kind: history.ChangePut, Path: path, Content: history.Content{Size: int64(len(content)), ETag: history.ETag{MD5: md5.Sum(content)}}}
	return c.startChange(change, content)
}

func (c *crashingClient) startChange(change history.Change, payloads ...[]byte) <-chan error {
	operation := history.Operation{ID: c.environment.IDs.NewID(), Author: "crashing client", Changes: []history.Change{change}}
	done := make(chan error, 1)
	c.coordinator.Submit(&protocol.Submission{Operation: operation, Payloads: payloads}, func(_ history.Result, err error) { done <- err })
	return done
}

func (c *crashingClient) requireSuccess(result <-chan error) {
	c.t.Helper()
	select {
	case err := <-result:
		require.NoError(c.t, err)
	case <-time.After(clustertest.ConvergenceTimeout):
		require.FailNow(c.t, "no reply")
	}
}

// put writes a file normally. The client then holds the ballot, so its next write consists of Accepts only.
func (c *crashingClient) put(path string, content []byte) {
	c.t.Helper()
	c.requireSuccess(c.startPut(path, content))
}

// putAndCrashBeforeCommit returns once the write is acknowledged. No member learns of the decision.
func (c *crashingClient) putAndCrashBeforeCommit(path string, content []byte) {
	c.t.Helper()
	c.transport.dropCommits()
	c.put(path, content)
	c.transport.crashAfterAccepts(nil)
}

// putAndCrashAfterAccepts returns once the members of slots have stored their fragments. Nothing else is sent.
func (c *crashingClient) putAndCrashAfterAccepts(path string, content []byte, slots []int) {
	c.t.Helper()
	var nodes []cluster.NodeID
	for _, slot := range slots {
		nodes = append(nodes, c.group.Members[slot].Node)
	}
	c.transport.crashAfterAccepts(nodes)
	c.startPut(path, content)
	for range slots {
		c.requireSuccess(c.transport.replies)
	}
}

// crashingTransport drops messages on command.
type crashingTransport struct {
	*rpc.Pool[cluster.NodeID]
	// replies has the result of each Accept that passed during the crash. The coordinator never sees them.
	replies chan error

	mutex             sync.Mutex
	isDroppingCommits bool
	isCrashed         bool
	// lastReceivers each get one more Accept.
	lastReceivers []cluster.NodeID
}

func (c *crashingTransport) dropCommits() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDroppingCommits = true
}

func (c *crashingTransport) crashAfterAccepts(receivers []cluster.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDroppingCommits, c.isCrashed, c.lastReceivers = true, true, receivers
}

func (c *crashingTransport) Call(node cluster.NodeID, class protocol.TrafficClass, request protocol.Request, reply codec.Value, done func(error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isCrashed {
		c.Pool.Call(node, class, request, reply, done)
		return
	}
	if index := slices.Index(c.lastReceivers, node); index >= 0 && request.GetKind() == protocol.KindAccept {
		c.lastReceivers = slices.Delete(c.lastReceivers, index, index+1)
		acceptReply := new(protocol.AcceptReply)
		c.Pool.Call(node, class, request, acceptReply, func(err error) { c.replies <- protocol.GetReplyError(acceptReply.Status, err) })
	}
}

// Send carries only Commit messages.
func (c *crashingTransport) Send(node cluster.NodeID, class protocol.TrafficClass, request protocol.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isDroppingCommits {
		c.Pool.Send(node, class, request)
	}
}

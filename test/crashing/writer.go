// Package crashing runs the production coordinator on a transport that can stop in mid-write.
// To the nodes, that is the same as a client process that dies.
package crashing

import (
	"context"
	"crypto/md5"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/apitest"
	"github.com/picoleta/ostraka/internal/transport/clock"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// Connection is shared by any number of writers.
type Connection struct {
	Control *api.Client
	pool    *rpc.Pool[cluster.NodeID]
}

// Connect uses the client configuration at configPath.
func Connect(ctx context.Context, configPath string) (*Connection, error) {
	controlClient, err := apitest.Connect(ctx, configPath)
	if err != nil {
		return nil, err
	}
	pool := rpc.NewPool(rpc.PoolConfig[cluster.NodeID]{Resolve: controlClient.ResolveNode})
	return &Connection{Control: controlClient, pool: pool}, nil
}

// Close closes the connections to the nodes and the controllers.
func (c *Connection) Close() {
	c.pool.Close()
	c.Control.Close()
}

// Writer coordinates one allocation until it crashes.
type Writer struct {
	Coordinator *coordinator.Coordinator
	environment *wire.Environment
	transport   *transport
	group       cluster.GroupID
}

// NewWriter returns a writer without a ballot.
func (c *Connection) NewWriter(allocation cluster.AllocationID) *Writer {
	transport := &transport{Pool: c.pool, replies: make(chan error, cluster.MemberCount)}
	environment := clock.NewEnvironment(transport, c.Control)
	return &Writer{coordinator.NewCoordinator(environment, allocation, coordinator.Options{}), environment, transport, allocation.Group}
}

// StartPut submits a put of an inline file, and returns the channel of its result.
func (w *Writer) StartPut(path string, content []byte) <-chan error {
	change := history.Change{
		Kind: history.ChangePut, Path: path, Content: history.Content{Size: int64(len(content)), ETag: history.ETag{MD5: md5.Sum(content)}},
	}
	return w.StartChange(change, content)
}

// StartChange submits one change, and returns the channel of its result.
func (w *Writer) StartChange(change history.Change, payloads ...[]byte) <-chan error {
	operation := history.Operation{ID: w.environment.IDs.NewID(), Author: "crashing client", Changes: []history.Change{change}}
	done := make(chan error, 1)
	w.Coordinator.Submit(&coordinator.Submission{Operation: operation, Payloads: payloads}, func(_ history.Result, err error) { done <- err })
	return done
}

// DropCommits keeps the members from learning of further decisions.
func (w *Writer) DropCommits() { w.transport.dropCommits() }

// Crash drops all further messages.
func (w *Writer) Crash() { w.transport.crashAfterAccepts(nil) }

// CrashDuringPut obtains a ballot if necessary, and sends the put only to the members of slots. The channel gets each one's result.
func (w *Writer) CrashDuringPut(path string, content []byte, slots []int) <-chan error {
	group := w.environment.Directory.GetGroup(w.group)
	var receivers []cluster.NodeID
	for _, slot := range slots {
		receivers = append(receivers, group.Members[slot].Node)
	}
	w.transport.crashAfterAccepts(receivers)
	w.StartPut(path, content)
	return w.transport.replies
}

package crashing

import (
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// transport drops messages on command.
type transport struct {
	*rpc.Pool[cluster.NodeID]
	// replies has the result of each Accept that passed during the crash. The coordinator never sees them.
	replies chan error

	mutex             sync.Mutex
	isDroppingCommits bool
	isCrashed         bool
	// mayPrepare holds from the order to crash until the first Accept.
	mayPrepare bool
	// lastReceivers each get one more Accept.
	lastReceivers []cluster.NodeID
}

func (t *transport) dropCommits() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isDroppingCommits = true
}

func (t *transport) crashAfterAccepts(receivers []cluster.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isDroppingCommits, t.isCrashed, t.mayPrepare, t.lastReceivers = true, true, len(receivers) > 0, receivers
}

func (t *transport) Call(node cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.mayPrepare = t.mayPrepare && request.GetKind() == wire.KindPrepare
	if !t.isCrashed || t.mayPrepare {
		t.Pool.Call(node, class, request, reply, done)
		return
	}
	if index := slices.Index(t.lastReceivers, node); index >= 0 && request.GetKind() == wire.KindAccept {
		t.lastReceivers = slices.Delete(t.lastReceivers, index, index+1)
		acceptReply := new(wire.AcceptReply)
		t.Pool.Call(node, class, request, acceptReply, func(err error) { t.replies <- wire.GetReplyError(acceptReply.Status, err) })
	}
}

// Send carries only Commit messages.
func (t *transport) Send(node cluster.NodeID, class wire.TrafficClass, request wire.Request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isDroppingCommits {
		t.Pool.Send(node, class, request)
	}
}

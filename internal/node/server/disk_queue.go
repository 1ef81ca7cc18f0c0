package server

import (
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Each worker that waits for the disk occupies a thread. Repair has its own, so that it cannot take all of them.
const (
	foregroundWorkerCount = 64
	repairWorkerCount     = 16
	// maxBulkFetches bounds one bulk connection's FetchFragments that wait for the disk. Past it, the connection
	// is not read. Otherwise a disk that is faster than the network would overflow the connection's queue of replies.
	maxBulkFetches = 32
)

// newDiskQueue returns a queue whose tasks are dropped once gate is closed. Its callers bound its length.
func newDiskQueue(gate *callbackGate) node.DiskQueue {
	pools := [node.PriorityCount]*taskqueue.Pool{
		node.PriorityForeground: taskqueue.NewPool(foregroundWorkerCount),
		node.PriorityRepair:     taskqueue.NewPool(repairWorkerCount),
	}
	return func(priority node.Priority, task func()) { pools[priority].Submit(func() { gate.run(task) }) }
}

// newBulkFetchHandler returns one connection's handler of FetchFragments, which blocks while maxBulkFetches have no answer.
func newBulkFetchHandler(target *node.Node, sender node.Sender) func(payload []byte, responder node.Responder) {
	semaphore := make(chan struct{}, maxBulkFetches)
	return func(payload []byte, responder node.Responder) {
		semaphore <- struct{}{}
		target.Handle(sender, wire.KindFetchFragments, payload, limitedResponder{responder, semaphore})
	}
}

// limitedResponder holds an element of semaphore until the answer.
type limitedResponder struct {
	node.Responder
	semaphore chan struct{}
}

func (r limitedResponder) Reply(reply codec.Value) {
	r.Responder.Reply(reply)
	<-r.semaphore
}

func (r limitedResponder) Fail(err error) {
	r.Responder.Fail(err)
	<-r.semaphore
}

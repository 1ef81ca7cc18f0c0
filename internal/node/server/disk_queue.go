package server

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/limiter"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/clock"
)

// Each worker that waits for the disk occupies a thread. Repair has its own, so that it cannot take all of them.
const (
	foregroundWorkerCount = 64
	repairWorkerCount     = 16
	logWorkerCount        = 16
	// maxAllocationWorkers leaves foreground workers to the other allocations.
	maxAllocationWorkers = 48
	// maxBulkFetches bounds one bulk connection's FetchFragments that wait for the disk. Past it, the connection
	// is not read. Otherwise a disk that is faster than the network would overflow the connection's queue of replies.
	maxBulkFetches = 32
)

// newDiskQueue returns a queue whose tasks are dropped once gate is closed. Its callers bound its length.
func newDiskQueue(gate *callbackGate) node.DiskQueue {
	pools := [node.PriorityCount]*taskqueue.Pool{
		node.PriorityRepair: taskqueue.NewPool(repairWorkerCount),
		node.PriorityLog:    taskqueue.NewPool(logWorkerCount),
	}
	foreground := limiter.NewAdmission[cluster.AllocationID](limiter.AdmissionConfig{
		Capacity: foregroundWorkerCount, GroupCapacity: maxAllocationWorkers,
		GetElapsed: clock.Clock{}.GetElapsed, Schedule: func(delay time.Duration, task func()) { time.AfterFunc(delay, task) },
	})
	return func(class node.TaskClass, task func()) {
		if pool := pools[class.Priority]; pool != nil {
			pool.Submit(func() { gate.run(task) })
			return
		}
		ticket := &limiter.Ticket{Flow: wire.GetMessage(class.Kind).Name, Cost: 1, Deadline: class.Deadline}
		ticket.Resume = func(isAdmitted bool) {
			if !isAdmitted {
				gate.run(class.Drop)
				return
			}
			go func() {
				defer foreground.Release(ticket)
				gate.run(task)
			}()
		}
		if foreground.Admit(class.Allocation, ticket) {
			ticket.Resume(true)
		}
	}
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

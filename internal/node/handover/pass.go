package handover

import (
	"errors"
	"fmt"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// replicaConcurrency bounds the replicas that one pass copies at once.
const replicaConcurrency = 16

var (
	errMapChanged = errors.New("group changed during the pass")
	errSalvaging  = errors.New("the slot's member is still salvaging a store that it has set aside")
)

// pass copies what the predecessor has and the successor lacks. It is final if group.IsHandingOver.
//
// Each of its writes only adds to what an earlier final pass of the same handover has stored. So the
// controller may complete the handover at any moment of a repeated pass, such as one after a restart.
type pass struct {
	*Agent
	group       *cluster.Group
	predecessor cluster.NodeID
	// isThrottled leaves committed fragments to repair, and paces the rest.
	isThrottled bool
	// isListed has the allocations of the predecessor's pages so far.
	isListed map[cluster.AllocationID]bool
}

func newPass(a *Agent, group *cluster.Group, isThrottled bool) *pass {
	predecessor := group.Members[group.Incoming.Slot].Node
	return &pass{Agent: a, group: group, predecessor: predecessor, isThrottled: isThrottled, isListed: map[cluster.AllocationID]bool{}}
}

// start calls done with nil once all that the pass has copied is durable.
func (p *pass) start(done func(error)) {
	runInOrder(done,
		func(done func(error)) { p.copyPages(cluster.AllocationID{Group: p.group.ID}, done) },
		p.resetUnlistedReplicas,
		p.waitForSync)
}

func (p *pass) copyPages(start cluster.AllocationID, done func(error)) {
	request, reply := &wire.ListReplicas{Start: start, StopEpoch: p.group.StopEpoch}, &wire.ListReplicasReply{}
	p.Environment.Transport.Call(p.predecessor, wire.ClassRepair, request, reply, func(err error) {
		if err == nil && reply.IsSalvaging {
			done(errSalvaging)
			return
		}
		if err := wire.GetReplyError(reply.Status, err); err != nil {
			done(fmt.Errorf("list the replicas of the slot's member: %w", err))
			return
		}
		for i := range reply.Replicas {
			p.isListed[reply.Replicas[i].Allocation] = true
		}
		p.copyReplicas(reply.Replicas, func(err error) {
			if err != nil || reply.Next == nil {
				done(err)
			} else {
				p.copyPages(*reply.Next, done)
			}
		})
	})
}

// resetUnlistedReplicas gives the replicas that the predecessor lacks an empty voting state. They may have one from an earlier membership.
func (p *pass) resetUnlistedReplicas(done func(error)) {
	var unlisted []wire.ListedReplica
	if p.group.IsHandingOver() {
		snapshot := p.Store.NewSnapshot()
		for allocation := range replica.ScanReplicas(snapshot, p.group.ID) {
			if !p.isListed[allocation] {
				unlisted = append(unlisted, wire.ListedReplica{Allocation: allocation})
			}
		}
		snapshot.Close()
	}
	p.copyReplicas(unlisted, done)
}

// waitForSync continues from a timer, because the callback of AfterSync runs on the store's own goroutine.
func (p *pass) waitForSync(done func(error)) {
	// The position covers all earlier writes, including those of repair.
	position := p.Store.Write(nil)
	p.Store.AfterSync(position, func() { p.Environment.Clock.AfterFunc(0, func() { done(nil) }) })
}

// copyReplicas continues after a failure, so that the next pass has less to copy, and reports the first.
func (p *pass) copyReplicas(replicas []wire.ListedReplica, done func(error)) {
	var mutex sync.Mutex
	var firstErr error
	nextIndex, workerCount := 0, replicaConcurrency
	var continueWorker func(error)
	continueWorker = func(err error) {
		mutex.Lock()
		if firstErr == nil {
			firstErr = err
		}
		index := nextIndex
		nextIndex++
		if index >= len(replicas) {
			workerCount--
		}
		isLastWorker := workerCount == 0
		mutex.Unlock()
		if index < len(replicas) {
			(&replicaCopy{pass: p, ListedReplica: &replicas[index]}).start(continueWorker)
		} else if isLastWorker {
			done(firstErr)
		}
	}
	for range replicaConcurrency {
		continueWorker(nil)
	}
}

// runInOrder starts each step when the one before has succeeded, and calls done after the last or after a failure.
func runInOrder(done func(error), steps ...func(done func(error))) {
	if len(steps) == 0 {
		done(nil)
		return
	}
	steps[0](func(err error) {
		if err != nil {
			done(err)
		} else {
			runInOrder(done, steps[1:]...)
		}
	})
}

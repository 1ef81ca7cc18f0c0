package catchup

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	stateTransferPageBytes = 512 << 10
	// An open state transfer pins old index data, so their number and idle time are bounded.
	maxOpenStateTransfers    = 256
	stateTransferIdleTimeout = 10 * time.Second
	// A large one is costly to begin again, so it outlasts a restart of its receiver.
	idleTimeoutPerFile          = 100 * time.Microsecond
	maxStateTransferIdleTimeout = 10 * time.Minute
)

// stateTransferSource holds the state transfers that peers are reading.
type stateTransferSource struct {
	mutex sync.Mutex
	open  map[cluster.UniqueID]*openStateTransfer
}

type openStateTransfer struct {
	*replica.StateTransfer
	idleTimer   wire.Timer
	idleTimeout time.Duration
}

// ServeFetchStateTransfer answers a peer.
func (r *Replicator) ServeFetchStateTransfer(request *wire.FetchStateTransfer, reply func(codec.Value)) {
	if request.IsUrgent {
		reply(r.readStateTransferPage(request))
		return
	}
	r.Throttle.RunPaced(scheduler.RoleSource, scheduler.MessageCost, func() {
		page := r.readStateTransferPage(request)
		r.Throttle.RecordCost(scheduler.RoleSource, GetPageCost(page))
		reply(page)
	})
}

func (r *Replicator) readStateTransferPage(request *wire.FetchStateTransfer) *wire.FetchStateTransferReply {
	id := request.Transfer
	if id.IsZero() {
		id = r.Environment.IDs.NewID()
		r.openStateTransfer(request.Allocation, id)
	}
	return r.transfers.readPage(id, request.After, func(*replica.StateTransfer) bool { return true })
}

func (r *Replicator) openStateTransfer(allocation cluster.AllocationID, id cluster.UniqueID) {
	if !r.requireCompleteness(allocation) {
		return
	}
	var transfer *replica.StateTransfer
	r.Replicas.WithReplica(allocation, func(replica *replica.Replica) { transfer = replica.OpenStateTransfer() })
	if transfer != nil {
		r.transfers.addStateTransfer(r.Environment.Clock, id, transfer, r.getIdleTimeout(&transfer.State))
	}
}

func (r *Replicator) getIdleTimeout(state *history.State) time.Duration {
	if r.Store.GetSpaceLevel() != kv.SpaceAvailable {
		return stateTransferIdleTimeout
	}
	return min(stateTransferIdleTimeout+time.Duration(state.FileCount)*idleTimeoutPerFile, maxStateTransferIdleTimeout)
}

// IsLastPage reports whether the page is not full, and so ends its transfer.
func IsLastPage(r *wire.FetchStateTransferReply) bool {
	byteCount := 0
	for _, entry := range r.Page {
		byteCount += len(entry.Key) + len(entry.Value)
	}
	return byteCount < stateTransferPageBytes
}

func (s *stateTransferSource) hasStateTransfer(id cluster.UniqueID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.open[id] != nil
}

// addStateTransfer closes state transfer instead if too many are open, or one has id.
func (s *stateTransferSource) addStateTransfer(
	clock wire.Clock, id cluster.UniqueID, transfer *replica.StateTransfer, timeout time.Duration,
) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.open) >= maxOpenStateTransfers || s.open[id] != nil {
		transfer.Close()
		return
	}
	s.open[id] = &openStateTransfer{transfer, clock.AfterFunc(timeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.closeStateTransfer(id)
	}), timeout}
}

// readPage refuses unless prepare returns true. Only a page that is read postpones the idle timeout.
func (s *stateTransferSource) readPage(
	id cluster.UniqueID, after []byte, prepare func(*replica.StateTransfer) bool,
) *wire.FetchStateTransferReply {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	transfer := s.open[id]
	if transfer == nil || !prepare(transfer.StateTransfer) {
		return &wire.FetchStateTransferReply{Status: wire.StatusNotReady}
	}
	transfer.idleTimer.Reset(transfer.idleTimeout)
	reply := &wire.FetchStateTransferReply{Transfer: id, State: transfer.State, Page: transfer.ReadPage(after, stateTransferPageBytes)}
	if IsLastPage(reply) {
		s.closeStateTransfer(id)
	}
	return reply
}

// closeStateTransfer requires the mutex.
func (s *stateTransferSource) closeStateTransfer(id cluster.UniqueID) {
	if transfer := s.open[id]; transfer != nil {
		transfer.idleTimer.Stop()
		transfer.Close()
		delete(s.open, id)
	}
}

func (s *stateTransferSource) closeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range s.open {
		s.closeStateTransfer(id)
	}
}

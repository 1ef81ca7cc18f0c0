package repair

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	snapshotPageBytes = 512 << 10
	// An open snapshot pins old index data, so their number and idle time are bounded.
	maxOpenSnapshots    = 256
	snapshotIdleTimeout = 10 * time.Second
)

// snapshotSource holds the snapshots that peers are reading.
type snapshotSource struct {
	mutex sync.Mutex
	open  map[cluster.UniqueID]*openSnapshot
}

type openSnapshot struct {
	*replica.Snapshot
	idleTimer wire.Timer
}

func (r *Repairer) serveFetchSnapshot(request *wire.FetchSnapshot, reply func(codec.Value)) {
	if request.IsUrgent {
		reply(r.readSnapshotPage(request))
		return
	}
	r.throttle.runPaced(roleSource, messageCost, func() {
		page := r.readSnapshotPage(request)
		r.throttle.recordCost(roleSource, getPageCost(page))
		reply(page)
	})
}

func (r *Repairer) readSnapshotPage(request *wire.FetchSnapshot) *wire.FetchSnapshotReply {
	id := request.Snapshot
	if id.IsZero() {
		id = r.Environment.IDs.NewID()
		r.openSnapshot(request.Allocation, id)
	}
	return r.snapshots.readPage(id, request.After, func(*replica.Snapshot) bool { return true })
}

func (r *Repairer) openSnapshot(allocation cluster.AllocationID, id cluster.UniqueID) {
	if !r.requireCompleteness(allocation) {
		return
	}
	var snapshot *replica.Snapshot
	r.replicas.WithReplica(allocation, func(replica *replica.Replica) { snapshot = replica.OpenSnapshot() })
	if snapshot != nil {
		r.snapshots.addSnapshot(r.Environment.Clock, id, snapshot)
	}
}

func isLastPage(r *wire.FetchSnapshotReply) bool {
	byteCount := 0
	for _, entry := range r.Page {
		byteCount += len(entry.Key) + len(entry.Value)
	}
	return byteCount < snapshotPageBytes
}

func (s *snapshotSource) hasSnapshot(id cluster.UniqueID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.open[id] != nil
}

// addSnapshot closes snapshot instead if too many are open, or one has id.
func (s *snapshotSource) addSnapshot(clock wire.Clock, id cluster.UniqueID, snapshot *replica.Snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.open) >= maxOpenSnapshots || s.open[id] != nil {
		snapshot.Close()
		return
	}
	s.open[id] = &openSnapshot{snapshot, clock.AfterFunc(snapshotIdleTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.closeSnapshot(id)
	})}
}

// readPage refuses unless prepare returns true. Only a page that is read postpones the idle timeout.
func (s *snapshotSource) readPage(id cluster.UniqueID, after []byte, prepare func(*replica.Snapshot) bool) *wire.FetchSnapshotReply {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot := s.open[id]
	if snapshot == nil || !prepare(snapshot.Snapshot) {
		return &wire.FetchSnapshotReply{Status: wire.StatusNotReady}
	}
	snapshot.idleTimer.Reset(snapshotIdleTimeout)
	reply := &wire.FetchSnapshotReply{Snapshot: id, State: snapshot.State, Page: snapshot.ReadPage(after, snapshotPageBytes)}
	if isLastPage(reply) {
		s.closeSnapshot(id)
	}
	return reply
}

// closeSnapshot requires the mutex.
func (s *snapshotSource) closeSnapshot(id cluster.UniqueID) {
	if snapshot := s.open[id]; snapshot != nil {
		snapshot.idleTimer.Stop()
		snapshot.Close()
		delete(s.open, id)
	}
}

func (s *snapshotSource) closeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range s.open {
		s.closeSnapshot(id)
	}
}

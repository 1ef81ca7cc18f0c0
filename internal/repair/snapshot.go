package repair

import (
	"errors"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/protocol"
)

const (
	snapshotPageBytes = 512 << 10
	// An open snapshot pins old index data, so their number and idle time are bounded.
	maxOpenSnapshots    = 64
	snapshotIdleTimeout = 10 * time.Second
)

// snapshotSource holds the snapshots that peers are reading.
type snapshotSource struct {
	mutex sync.Mutex
	open  map[cluster.UniqueID]*openSnapshot
}

type openSnapshot struct {
	*protocol.Snapshot
	idleTimer protocol.Timer
}

func (r *Repairer) serveFetchSnapshot(request *FetchSnapshot) *FetchSnapshotReply {
	id := request.Snapshot
	if id.IsZero() {
		var snapshot *protocol.Snapshot
		r.replicas.WithReplica(request.Allocation, func(replica *protocol.Replica) { snapshot = replica.OpenSnapshot() })
		if snapshot != nil {
			id = r.Environment.IDs.NewID()
			r.snapshots.addSnapshot(r.Environment.Clock, id, snapshot)
		}
	}
	return r.snapshots.readPage(id, request.After)
}

// addSnapshot closes snapshot instead if too many are open.
func (s *snapshotSource) addSnapshot(clock protocol.Clock, id cluster.UniqueID, snapshot *protocol.Snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.open) >= maxOpenSnapshots {
		snapshot.Close()
		return
	}
	s.open[id] = &openSnapshot{snapshot, clock.AfterFunc(snapshotIdleTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.closeSnapshot(id)
	})}
}

func (s *snapshotSource) readPage(id cluster.UniqueID, after []byte) *FetchSnapshotReply {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot := s.open[id]
	if snapshot == nil {
		return &FetchSnapshotReply{Status: protocol.StatusNotReady}
	}
	snapshot.idleTimer.Reset(snapshotIdleTimeout)
	reply := &FetchSnapshotReply{Snapshot: id, State: snapshot.State, Page: snapshot.ReadPage(after, snapshotPageBytes)}
	if len(reply.Page) == 0 {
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

var errSnapshotRefused = errors.New("snapshot is not ahead of the replica")

// fetchSnapshot installs the page that request names, and then the following ones. After a
// failure the replica stays incomplete, and advance begins again with the next peer.
// Restarting is costly, so the calls have the transport's long timeout.
func (c *catchUp) fetchSnapshot(request *FetchSnapshot) {
	reply := &FetchSnapshotReply{}
	c.repairer.Environment.Transport.Call(c.peers[0].Node, protocol.ClassRepair, request, reply, func(err error) {
		if err = protocol.GetReplyError(reply.Status, err); err == nil {
			err = errSnapshotRefused
			c.repairer.replicas.WithReplica(c.allocation, func(replica *protocol.Replica) {
				err = installPage(replica, reply, request.Snapshot.IsZero())
			})
		}
		switch {
		case err != nil:
			c.repairer.Logger.Debug("snapshot transfer failed", "allocation", c.allocation, "peer", c.peers[0].Node, "error", err)
			c.skipPeer(true)
		case len(reply.Page) == 0:
			c.hasAnswer = true
			c.advance(0)
		default:
			c.fetchSnapshot(&FetchSnapshot{Allocation: c.allocation, Snapshot: reply.Snapshot, After: reply.Page[len(reply.Page)-1].Key})
		}
	})
}

func installPage(replica *protocol.Replica, reply *FetchSnapshotReply, isFirst bool) error {
	if isFirst && !replica.BeginSnapshot(reply.State) {
		return errSnapshotRefused
	}
	err := replica.InstallSnapshotPage(reply.Page)
	if err == nil && len(reply.Page) == 0 {
		replica.FinishSnapshot()
	}
	return err
}

// Package feed serves the long polls of watchers. A process follows each watched allocation once, for any number of them.
package feed

import (
	"context"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// idleTimeout ends a follower that has had no request. It exceeds the pause between two polls of a watcher.
const idleTimeout = 3 * wire.LongPollDuration

// Hub is safe for concurrent use. It needs no cleanup.
type Hub struct {
	env            *wire.Environment
	getCoordinator func(cluster.AllocationID) *coordinator.Coordinator

	mutex   sync.Mutex
	buffers map[cluster.AllocationID]*buffer
}

// NewHub returns a hub that follows nothing yet.
func NewHub(env *wire.Environment, getCoordinator func(cluster.AllocationID) *coordinator.Coordinator) *Hub {
	return &Hub{env: env, getCoordinator: getCoordinator, buffers: map[cluster.AllocationID]*buffer{}}
}

// ServeWatch answers an authorized request within wire.LongPollDuration.
func (h *Hub) ServeWatch(ctx context.Context, request *wire.Watch) *wire.WatchReply {
	events, timer := h.getBuffer(request.Allocation), time.NewTimer(wire.LongPollDuration)
	defer timer.Stop()
	for version := request.After; ; {
		reply, isChanged := events.readEvents(version, request.Prefix)
		if isChanged == nil {
			return reply
		}
		select {
		case <-isChanged:
			version = reply.Version
		case <-timer.C:
			return reply
		case <-ctx.Done():
			return reply
		}
	}
}

func (h *Hub) getBuffer(allocation cluster.AllocationID) *buffer {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	events := h.buffers[allocation]
	if events == nil {
		events = newBuffer()
		h.buffers[allocation] = events
		go h.followAllocation(allocation, events)
	}
	events.requestedAt = time.Now()
	return events
}

// followAllocation also ends after any error, so that the watchers of a process that is cut off move to another.
func (h *Hub) followAllocation(allocation cluster.AllocationID, events *buffer) {
	f := &follower{hub: h, allocation: allocation, events: events, replies: make(chan memberReply, cluster.MemberCount)}
	for isRunning := f.readHead(); !h.removeIfEnded(allocation, isRunning); {
		isRunning = f.pollMembers() || f.readQuorum()
	}
	events.close()
}

func (h *Hub) removeIfEnded(allocation cluster.AllocationID, isRunning bool) (isEnded bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isEnded = !isRunning || time.Since(h.buffers[allocation].requestedAt) > idleTimeout; isEnded {
		delete(h.buffers, allocation)
	}
	return isEnded
}

package engine

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// refreshInterval paces the refreshes from the controllers, and the requests to the members of one group.
	refreshInterval = 50 * time.Millisecond
	// fallbackDelay is how long a refresh may stay unanswered before the members are asked.
	fallbackDelay = 300 * time.Millisecond
	// fallbackPeriod is how long they are asked after the last RequestRefresh. It is the timeout of the request that waits.
	fallbackPeriod = 4 * time.Second
)

// mapSource is the part of api.Client that a directory uses.
type mapSource interface {
	GetMap() *cluster.Map
	Refresh(ctx context.Context) error
}

// directory is the wire.Directory of an Engine. Members refuse a sender with an earlier epoch, so while no controller
// answers, it takes a group's epoch from a member. Each slot whose process differs from that of the cached map then has node ID 0.
// That is equivalent to the current map with those members unreachable.
type directory struct {
	source          mapSource
	env             *wire.Environment
	refreshRequests chan struct{}
	// firstRequestAt and lastRequestAt are the elapsed times of the requests since the last refresh. firstRequestAt is 0 without any.
	firstRequestAt, lastRequestAt atomic.Int64
	fallbacks                     sync.Map // cluster.GroupID to *groupFallback
}

// groupFallback is what the members of one group have added to baseMap. Another map discards it.
type groupFallback struct {
	baseMap *cluster.Map
	group   atomic.Pointer[cluster.Group]
	// mutex guards the fields below, and the stores to group.
	mutex         sync.Mutex
	nextRequestAt time.Duration
	nextSlot      cluster.Slot
}

// GetRunID implements wire.Directory.
func (d *directory) GetRunID(id cluster.NodeID) cluster.RunID { return d.source.GetMap().GetRunID(id) }

// RequestRefresh implements wire.Directory.
func (d *directory) RequestRefresh() {
	now := max(int64(d.env.Clock.GetElapsed()), 1)
	d.lastRequestAt.Store(now)
	d.firstRequestAt.CompareAndSwap(0, now)
	wait.SendSignal(d.refreshRequests)
}

// runRefreshes serves RequestRefresh until ctx ends. The client's own polls log a failure.
func (d *directory) runRefreshes(ctx context.Context) {
	for wait.ReceiveSignal(ctx, d.refreshRequests) {
		// The previous refresh may have cleared the time of a request that arrived during it.
		d.firstRequestAt.CompareAndSwap(0, d.lastRequestAt.Load())
		if d.source.Refresh(ctx) == nil {
			d.firstRequestAt.Store(0)
		}
		wait.Sleep(ctx, refreshInterval)
	}
}

// GetGroup implements wire.Directory.
func (d *directory) GetGroup(id cluster.GroupID) *cluster.Group {
	clusterMap := d.source.GetMap()
	stored, _ := d.fallbacks.Load(id)
	fallback, _ := stored.(*groupFallback)
	isOverdue := d.isRefreshOverdue()
	if fallback == nil || fallback.baseMap != clusterMap {
		group := clusterMap.Groups[id]
		if group == nil || !isOverdue {
			return group
		}
		fallback = &groupFallback{baseMap: clusterMap}
		fallback.group.Store(group)
		d.fallbacks.Store(id, fallback)
	}
	if isOverdue {
		d.askNextMember(fallback, clusterMap.Groups[id])
	}
	return fallback.group.Load()
}

func (d *directory) isRefreshOverdue() bool {
	firstRequestAt := time.Duration(d.firstRequestAt.Load())
	if firstRequestAt == 0 {
		return false
	}
	now := d.env.Clock.GetElapsed()
	return now >= firstRequestAt+fallbackDelay && now < time.Duration(d.lastRequestAt.Load())+fallbackPeriod
}

func (d *directory) askNextMember(fallback *groupFallback, cached *cluster.Group) {
	fallback.mutex.Lock()
	defer fallback.mutex.Unlock()
	now := d.env.Clock.GetElapsed()
	if now < fallback.nextRequestAt {
		return
	}
	node, reply := cached.Members[fallback.nextSlot].Node, new(wire.FetchGroupReply)
	fallback.nextRequestAt, fallback.nextSlot = now+refreshInterval, (fallback.nextSlot+1)%cluster.MemberCount
	d.env.Transport.Call(node, wire.ClassForeground, &wire.FetchGroup{Group: cached.ID}, reply, func(err error) {
		if err == nil && len(reply.Members) == cluster.MemberCount {
			fallback.applyReply(*cached, reply)
		}
	})
}

// applyReply takes a copy of the group of baseMap.
func (f *groupFallback) applyReply(group cluster.Group, reply *wire.FetchGroupReply) {
	group.Epoch = reply.Epoch
	unchangedCount := cluster.MemberCount
	for slot, cached := range wire.DescribeGroup(f.baseMap, group.ID).Members {
		if reply.Members[slot] != cached {
			group.Members[slot] = cluster.Member{JoinEpoch: reply.Epoch}
			unchangedCount--
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if unchangedCount >= cluster.DataCount && group.Epoch > f.group.Load().Epoch {
		f.group.Store(&group)
	}
}

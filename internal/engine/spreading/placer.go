// Package spreading chooses the data allocations in which a process stores new blobs, and keeps ranges of IDs reserved for them.
// Its choices affect only balance and latency. A blob for which it finds no location stays in its owner's group.
package spreading

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// avoidancePeriod follows a failure of a location.
	avoidancePeriod = 10 * time.Second
	// openingTimeout bounds a blob's wait for a range, and leaves the owner's group half of deadline.Timeout.
	openingTimeout    = 2 * time.Second
	sealRetryInterval = 5 * time.Second
)

// Config has the dependencies of a Placer.
type Config struct {
	Environment *wire.Environment
	Stager      *staging.Stager
	Router      staging.Router
	// StartTask runs task in the background. Its context ends shortly after the process has called Close.
	StartTask func(task func(context.Context))
}

// Placer is safe for concurrent use.
type Placer struct {
	Config
	mutex sync.Mutex
	// ranges has, by location, the range that new blobs use.
	ranges    map[cluster.AllocationID]*sharedRange
	isAvoided map[cluster.AllocationID]bool
}

// sharedRange is sealed once it has left Placer.ranges, and no write that uses it can still commit.
type sharedRange struct {
	location cluster.AllocationID
	// opened is closed once reservation and isUsable are set. reservation is nil unless it is known to be committed.
	opened      chan struct{}
	reservation *staging.Reservation
	isUsable    bool
	// Placer.mutex guards the counts. Placer.ranges and the opening have one reference each.
	referenceCount, blobCount int
}

// NewPlacer returns a placer without ranges.
func NewPlacer(config Config) *Placer {
	return &Placer{Config: config, ranges: map[cluster.AllocationID]*sharedRange{}, isAvoided: map[cluster.AllocationID]bool{}}
}

// Close starts to seal the ranges that no write uses. The owner's members seal the others after their timeout.
func (p *Placer) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, r := range p.ranges {
		p.retireRange(r)
	}
}

// acquireRange returns a range with a free ID, which the caller releases, or nil.
func (p *Placer) acquireRange(ctx context.Context, owner cluster.AllocationID, locations []history.Location) *sharedRange {
	ctx, cancel := context.WithTimeout(ctx, openingTimeout)
	defer cancel()
	for attemptCount := 0; attemptCount < len(locations) && ctx.Err() == nil; attemptCount++ {
		r := p.selectRange(owner, locations)
		if r == nil {
			break
		}
		select {
		case <-r.opened:
			if r.isUsable {
				return r
			}
		case <-ctx.Done():
		}
		p.releaseRange(r)
	}
	return nil
}

// selectRange draws two locations by weight, and takes the one to whose members fewer fragments are pending.
func (p *Placer) selectRange(owner cluster.AllocationID, locations []history.Location) *sharedRange {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var weighted []cluster.AllocationID
	pendingCounts := map[cluster.AllocationID]int64{}
	for _, location := range locations {
		if group := p.Environment.Directory.GetGroup(location.ID.Group); !p.isAvoided[location.ID] && p.hasWriteQuorum(group) {
			weighted = append(weighted, slices.Repeat([]cluster.AllocationID{location.ID}, int(location.Weight))...)
			pendingCounts[location.ID] = p.Stager.CountPendingFragments(group)
		}
	}
	if len(weighted) == 0 {
		return nil
	}
	drawLocation := func() cluster.AllocationID { return weighted[p.Environment.Random()%uint64(len(weighted))] }
	location := drawLocation()
	if other := drawLocation(); pendingCounts[other] < pendingCounts[location] {
		location = other
	}
	r := p.ranges[location]
	if r == nil {
		r = &sharedRange{location: location, opened: make(chan struct{}), referenceCount: 2}
		p.ranges[location] = r
		p.StartTask(func(ctx context.Context) { p.openRange(ctx, owner, r) })
	}
	r.referenceCount++
	if r.blobCount++; r.blobCount == history.MaxRangeLength {
		p.retireRange(r)
	}
	return r
}

func (p *Placer) hasWriteQuorum(group *cluster.Group) bool {
	upCount := 0
	for slot := 0; group != nil && slot < cluster.MemberCount; slot++ {
		if p.Environment.Transport.GetHealth(group.Members[slot].Node) <= wire.HealthSlow {
			upCount++
		}
	}
	return upCount >= cluster.WriteQuorum
}

// openRange probes the location while the owner commits the reservation, because a node that was never contacted counts as up.
func (p *Placer) openRange(ctx context.Context, owner cluster.AllocationID, r *sharedRange) {
	defer p.releaseRange(r)
	defer close(r.opened)
	votes := p.probeMembers(r.location)
	r.reservation, _ = wait.ForCallback(ctx, func(done func(*staging.Reservation, error)) {
		p.Stager.ReserveRange(p.Router, owner, r.location, history.MaxRangeLength, done)
	})
	lifetime := history.RangeLifetime
	if r.isUsable = r.reservation != nil && waitForWriteQuorum(ctx, votes); !r.isUsable {
		p.avoidLocation(r.location)
		lifetime = 0
	}
	p.runLockedAfter(lifetime, func() { p.retireRange(r) })
}

// probeMembers returns a channel that receives, for each member, whether it answers and votes.
func (p *Placer) probeMembers(location cluster.AllocationID) <-chan bool {
	votes, group := make(chan bool, cluster.MemberCount), p.Environment.Directory.GetGroup(location.Group)
	for slot := 0; group != nil && slot < cluster.MemberCount; slot++ {
		request, reply := &wire.Inspect{Allocation: location}, new(wire.InspectReply)
		p.Environment.Transport.Call(group.Members[slot].Node, wire.ClassForeground, request, reply, func(err error) {
			votes <- wire.GetReplyError(reply.Status, err) == nil && reply.Voting
		})
	}
	return votes
}

func waitForWriteQuorum(ctx context.Context, votes <-chan bool) bool {
	ctx, cancel := context.WithTimeout(ctx, openingTimeout)
	defer cancel()
	counts := map[bool]int{}
	for counts[true] < cluster.WriteQuorum && counts[false] <= cluster.MemberCount-cluster.WriteQuorum {
		select {
		case isVoting := <-votes:
			counts[isVoting]++
		case <-ctx.Done():
			return false
		}
	}
	return counts[true] == cluster.WriteQuorum
}

func (p *Placer) avoidLocation(location cluster.AllocationID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isAvoided[location] = true
	p.runLockedAfter(avoidancePeriod, func() { delete(p.isAvoided, location) })
}

func (p *Placer) runLockedAfter(delay time.Duration, action func()) {
	p.Environment.Clock.AfterFunc(delay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		action()
	})
}

// retireRange requires the mutex.
func (p *Placer) retireRange(r *sharedRange) {
	if p.ranges[r.location] == r {
		delete(p.ranges, r.location)
		p.dropReference(r)
	}
}

func (p *Placer) releaseRange(r *sharedRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dropReference(r)
}

// dropReference requires the mutex.
func (p *Placer) dropReference(r *sharedRange) {
	if r.referenceCount--; r.referenceCount == 0 && r.reservation != nil {
		p.StartTask(func(ctx context.Context) { p.sealRange(ctx, r.reservation) })
	}
}

func (p *Placer) sealRange(ctx context.Context, reservation *staging.Reservation) {
	for {
		_, err := wait.ForCallback(ctx, func(done func(struct{}, error)) {
			reservation.SealRange(p.Router, func(err error) { done(struct{}{}, err) })
		})
		isTransient := errors.Is(err, wire.ErrUnavailable) || errors.Is(err, wire.ErrOutcomeUnknown)
		if !isTransient || !wait.Sleep(ctx, sealRetryInterval) {
			return
		}
	}
}

package repair

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

const (
	// DefaultScrubInterval lets a node with 11 TB finish a pass at the throttle's floor.
	DefaultScrubInterval = 14 * 24 * time.Hour
	// scrubSaveInterval bounds the work that a restart repeats.
	scrubSaveInterval = 2 * time.Second
)

var scrubKey = append([]byte{byte(kv.SpaceNode)}, "scrub"...)

// ScrubStatus describes the running pass, or else the last one.
type ScrubStatus struct {
	IsRunning bool
	// Serial is the last request that was made before the pass began.
	Serial                     uint64
	CheckedCount, DamagedCount uint64
}

// scrubState is the durable progress of the scrub.
type scrubState struct {
	ScrubStatus
	// period is the result of getScrubPeriod when the pass began.
	period int64
	cursor scrubCursor
	// start has its own key. recheck is not stored, and is nil until the scan of the allocation has ended.
	start   scrubStart
	recheck *scrubRecheck
}

// Code implements codec.Value.
func (s *scrubState) Code(c *codec.Codec) {
	c.Bool(&s.IsRunning)
	codec.Uint(c, &s.Serial)
	codec.Uint(c, &s.CheckedCount)
	codec.Uint(c, &s.DamagedCount)
	codec.Int(c, &s.period)
	s.cursor.Code(c)
}

// scrubber reads every fragment that the committed histories name, in passes over the node's replicas.
type scrubber struct {
	tasks *queue[struct{}]

	// The task owns these fields. allocations is nil until the pass has listed those that remain.
	allocations []cluster.AllocationID
	// incomplete has the allocations that lacked a fragment when the pass left them.
	incomplete []cluster.AllocationID
	savedAt    time.Duration

	mutex sync.Mutex
	// state is changed only by the task.
	state           scrubState
	requestedSerial uint64
}

func (s *scrubber) getState() (state scrubState, requestedSerial uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state, s.requestedSerial
}

// GetScrubStatus reads only memory.
func (r *Repairer) GetScrubStatus() ScrubStatus {
	state, _ := r.scrubber.getState()
	return state.ScrubStatus
}

// loadScrubState lets a new node wait for the next period.
func (r *Repairer) loadScrubState() {
	if value := r.Store.Get(scrubKey); value == nil || codec.Decode(value, &r.scrubber.state) != nil {
		r.scrubber.state = scrubState{period: r.getScrubPeriod()}
	}
	state := &r.scrubber.state
	if codec.Decode(r.Store.Get(scrubStartKey), &state.start) != nil || state.start.allocation != state.cursor.allocation {
		state.start = scrubStart{}
	}
}

// storeInitialScrubState keeps a later start from taking its own period for scrubbed.
func (r *Repairer) storeInitialScrubState() {
	if state, _ := r.scrubber.getState(); r.Store.Get(scrubKey) == nil {
		r.Store.Write([]kv.Mutation{{Key: scrubKey, Value: codec.Encode(&state)}})
	}
}

// getScrubPeriod numbers the intervals of wall time. Each node has its own phase, so that the passes of a cluster do not coincide.
func (r *Repairer) getScrubPeriod() int64 {
	interval := int64(cmp.Or(r.Options.ScrubInterval, DefaultScrubInterval))
	phase := int64(uint64(r.Node)*0x9e3779b97f4a7c15>>1) % interval
	return (r.Environment.Clock.GetWallTime().UnixNano() - phase) / interval
}

func (r *Repairer) updateScrubState(state scrubState, mustSave bool) {
	s, now := &r.scrubber, r.Environment.Clock.GetElapsed()
	if mustSave || now-s.savedAt >= scrubSaveInterval {
		s.savedAt = now
		r.Store.Write([]kv.Mutation{{Key: scrubKey, Value: codec.Encode(&state)}, {Key: scrubStartKey, Value: codec.Encode(&state.start)}})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state = state
}

// requestScrub starts a pass, unless one has begun since the request with serial.
func (r *Repairer) requestScrub(serial uint64) {
	r.scrubber.mutex.Lock()
	r.scrubber.requestedSerial = max(r.scrubber.requestedSerial, serial)
	r.scrubber.mutex.Unlock()
	r.scheduleScrub()
}

func (r *Repairer) scheduleScrub() {
	if state, requestedSerial := r.scrubber.getState(); state.IsRunning || r.needsNewPass(&state, requestedSerial) {
		r.scrubber.tasks.add(struct{}{}, 0)
	}
}

func (r *Repairer) needsNewPass(state *scrubState, requestedSerial uint64) bool {
	return requestedSerial > state.Serial || (!state.IsRunning && state.period != r.getScrubPeriod())
}

// hasRepairBacklog reports whether the scrub should yield. Rebuilds that have failed do not count.
func (r *Repairer) hasRepairBacklog() bool {
	r.mutex.Lock()
	stalledCount := len(r.stalledRebuilds)
	r.mutex.Unlock()
	return r.catchUps.countProgressingTasks()+r.rebuilds.countTasks()-stalledCount > minRankedLength
}

// runScrub takes one step.
func (r *Repairer) runScrub(_ struct{}, done func(outcome)) {
	s := &r.scrubber
	state, requestedSerial := s.getState()
	if r.needsNewPass(&state, requestedSerial) {
		state = scrubState{ScrubStatus: ScrubStatus{IsRunning: true, Serial: requestedSerial}, period: r.getScrubPeriod()}
		s.allocations = nil
		r.invalidateStalls()
		r.updateScrubState(state, true)
		// The comparison finds the replicas whose state differs from that of the other members.
		r.CompareAll()
	}
	if state.IsRunning && s.allocations == nil {
		s.allocations = r.listAllocationsFrom(state.cursor.allocation)
		// A pass that a restart has interrupted still waits for the repairs that it requested before.
		r.visitAllEntries(func(entry *inventoryEntry) {
			if entry.missingFragments > 0 && entry.allocation.Compare(state.cursor.allocation) < 0 {
				s.incomplete = append(s.incomplete, entry.allocation)
			}
		})
	}
	switch {
	case !state.IsRunning:
		done(outcomeFinished)
	case len(s.allocations) > 0:
		damagedCount := state.DamagedCount
		r.scrubNextFragments(&state)
		// A repeated step would not count damage that is already recorded.
		r.updateScrubState(state, state.DamagedCount > damagedCount)
		done(repeatAfter(0))
	case r.isScrubAwaitingRepair():
		done(repeatAfter(backlogPollInterval))
	default:
		state.IsRunning, s.allocations = false, nil
		r.updateScrubState(state, true)
		r.Logger.Info("scrub finished", "checked_fragments", state.CheckedCount, "damaged_fragments", state.DamagedCount)
		done(outcomeFinished)
	}
}

// listAllocationsFrom returns a sorted slice that is not nil.
func (r *Repairer) listAllocationsFrom(first cluster.AllocationID) []cluster.AllocationID {
	allocations := []cluster.AllocationID{}
	r.visitAllEntries(func(entry *inventoryEntry) {
		if entry.allocation.Compare(first) >= 0 {
			allocations = append(allocations, entry.allocation)
		}
	})
	slices.SortFunc(allocations, cluster.AllocationID.Compare)
	return allocations
}

// isScrubAwaitingRepair keeps the pass running until what it found is repaired, or has failed to be.
func (r *Repairer) isScrubAwaitingRepair() bool {
	s := &r.scrubber
	s.incomplete = slices.DeleteFunc(s.incomplete, func(allocation cluster.AllocationID) bool {
		return !r.rebuilds.hasTask(allocation) || r.isStalled(allocation)
	})
	// Work moves through these queues in this order.
	return r.comparisons.countProgressingTasks()+r.audits.countProgressingTasks()+r.contentComparisons.countProgressingTasks()+
		r.truncationRepairs.countProgressingTasks()+r.installations.countProgressingTasks()+len(s.incomplete) > 0
}

// Package scrub finds damage that no client has met: it reads every stored fragment, and compares each replica's keys with its peers'.
package scrub

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/catchup"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/node/scheduler"
)

const (
	// DefaultInterval lets a node with 11 TB finish a pass at the throttle's floor.
	DefaultInterval = 14 * 24 * time.Hour
	// scrubSaveInterval bounds the work that a restart repeats.
	scrubSaveInterval = 2 * time.Second
)

var scrubKey = append([]byte{byte(kv.SpaceNode)}, "scrub"...)

// Status describes the running pass, or else the last one.
type Status struct {
	IsRunning bool
	// Serial is the last request that was made before the pass began.
	Serial                     uint64
	CheckedCount, DamagedCount uint64
}

// scrubState is the durable progress of the scrub.
type scrubState struct {
	Status
	// period is the result of getScrubPeriod when the pass began.
	period int64
	cursor scrubCursor
	// storedPosition holds page and scan. scan is nil if the store has no segments.
	page referencePage
	scan kv.SegmentScan
	// ranges is not stored. It has what remains of page, and is nil until that is listed.
	ranges []stripeRange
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

// Scrubber checks every fragment that the committed histories name. A pass first scans the store's segments sequentially.
// It then looks up the fragments of the node's replicas in the index, and reads only those that the scan has not verified.
type Scrubber struct {
	*host.Host
	// ObserveAllocation, if set before the first pass, is called once a pass has checked the keys of an allocation.
	ObserveAllocation func(cluster.AllocationID)
	// MaxPageLength bounds the references of a page and their ranges, and with them the scrub's memory. Tests lower it.
	MaxPageLength int

	replicator         *catchup.Replicator
	rebuilder          *rebuild.Rebuilder
	interval           time.Duration
	tasks              *scheduler.Queue[struct{}]
	contentComparisons *scheduler.Queue[cluster.AllocationID]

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

// New returns a Scrubber that starts a pass in each interval. 0 selects DefaultInterval.
func New(node *host.Host, replicator *catchup.Replicator, rebuilder *rebuild.Rebuilder, interval time.Duration) *Scrubber {
	s := &Scrubber{Host: node, replicator: replicator, rebuilder: rebuilder, interval: cmp.Or(interval, DefaultInterval)}
	s.MaxPageLength = defaultPageLength
	s.tasks = scheduler.NewQueue(s.Environment, 1, scheduler.MaxBackoff, s.runScrub)
	s.contentComparisons = scheduler.NewQueue(s.Environment, contentComparisonConcurrency, scheduler.MaxBackoff, s.runContentComparison)
	s.tasks.Gate = &scheduler.Gate{Throttle: s.Throttle, IsPaused: s.Throttle.IsPaused, MustYield: rebuilder.HasRepairBacklog}
	s.contentComparisons.Gate = &scheduler.Gate{Throttle: s.Throttle, IsPaused: s.Throttle.IsPaused, MustYield: rebuilder.HasRepairBacklog}
	return s
}

func (s *Scrubber) getState() (state scrubState, requestedSerial uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state, s.requestedSerial
}

// GetScrubStatus reads only memory.
func (s *Scrubber) GetScrubStatus() Status {
	state, _ := s.getState()
	return state.Status
}

// LoadScrubState lets a new node wait for the next period.
func (s *Scrubber) LoadScrubState() {
	if value := s.Store.Get(scrubKey); value == nil || codec.Decode(value, &s.state) != nil {
		s.state = scrubState{period: s.getScrubPeriod()}
	}
	if s.state.IsRunning {
		s.state.loadPosition(s.Store)
	}
}

// StoreInitialScrubState keeps a later start from taking its own period for scrubbed.
func (s *Scrubber) StoreInitialScrubState() {
	if state, _ := s.getState(); s.Store.Get(scrubKey) == nil {
		s.Store.Write([]kv.Mutation{{Key: scrubKey, Value: codec.Encode(&state)}})
	}
}

// getScrubPeriod numbers the intervals of wall time. Each node has its own phase, so that the passes of a cluster do not coincide.
func (s *Scrubber) getScrubPeriod() int64 {
	interval := int64(s.interval)
	phase := int64(uint64(s.Node)*0x9e3779b97f4a7c15>>1) % interval
	return (s.Environment.Clock.GetWallTime().UnixNano() - phase) / interval
}

func (s *Scrubber) updateScrubState(state scrubState, mustSave bool) {
	now := s.Environment.Clock.GetElapsed()
	if mustSave || now-s.savedAt >= scrubSaveInterval {
		s.savedAt = now
		s.Store.Write([]kv.Mutation{{Key: scrubKey, Value: codec.Encode(&state)}, state.makePositionMutation()})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state = state
}

// RequestScrub starts a pass, unless one has begun since the request with serial.
func (s *Scrubber) RequestScrub(serial uint64) {
	s.mutex.Lock()
	s.requestedSerial = max(s.requestedSerial, serial)
	s.mutex.Unlock()
	s.ScheduleScrub()
}

// ScheduleScrub continues the running pass, or starts one that is due.
func (s *Scrubber) ScheduleScrub() {
	if state, requestedSerial := s.getState(); state.IsRunning || s.needsNewPass(&state, requestedSerial) {
		s.tasks.Add(struct{}{}, 0)
	}
}

func (s *Scrubber) needsNewPass(state *scrubState, requestedSerial uint64) bool {
	return requestedSerial > state.Serial || (!state.IsRunning && state.period != s.getScrubPeriod())
}

// runScrub takes one step.
func (s *Scrubber) runScrub(_ struct{}, done func(scheduler.Outcome)) {
	state, requestedSerial := s.getState()
	if s.needsNewPass(&state, requestedSerial) {
		state = scrubState{Status: Status{IsRunning: true, Serial: requestedSerial}, period: s.getScrubPeriod()}
		s.allocations = nil
		state.openScan(s.Store, nil)
		s.rebuilder.InvalidateStalls()
		s.updateScrubState(state, true)
		// The comparison finds the replicas whose state differs from that of the other members.
		s.replicator.CompareAll()
	}
	if state.scan != nil && !state.scan.IsFinished() {
		s.Throttle.RecordCost(scheduler.RoleTarget, scheduler.ReadCost+time.Duration(state.scan.VerifyNextRun())*scheduler.ByteCost)
		s.updateScrubState(state, false)
		done(scheduler.RepeatAfter(0))
		return
	}
	if state.IsRunning && s.allocations == nil {
		s.allocations = s.listAllocationsFrom(state.cursor.allocation)
		// A pass that a restart has interrupted still waits for the repairs that it requested before.
		s.VisitAllEntries(func(entry *inventory.Entry) {
			if entry.MissingFragments > 0 && entry.Allocation.Compare(state.cursor.allocation) < 0 {
				s.incomplete = append(s.incomplete, entry.Allocation)
			}
		})
	}
	switch {
	case !state.IsRunning:
		done(scheduler.Finished)
	case len(s.allocations) > 0:
		damagedCount := state.DamagedCount
		s.scrubNextFragments(&state)
		// A repeated step would not count damage that is already recorded.
		s.updateScrubState(state, state.DamagedCount > damagedCount)
		done(scheduler.RepeatAfter(0))
	case s.isScrubAwaitingRepair():
		done(scheduler.RepeatAfter(scheduler.PollInterval))
	default:
		state.IsRunning, state.scan, s.allocations = false, nil, nil
		s.updateScrubState(state, true)
		s.Logger.Info("scrub finished", "checked_fragments", state.CheckedCount, "damaged_fragments", state.DamagedCount)
		done(scheduler.Finished)
	}
}

// listAllocationsFrom returns a sorted slice that is not nil.
func (s *Scrubber) listAllocationsFrom(first cluster.AllocationID) []cluster.AllocationID {
	allocations := []cluster.AllocationID{}
	s.VisitAllEntries(func(entry *inventory.Entry) {
		if entry.Allocation.Compare(first) >= 0 {
			allocations = append(allocations, entry.Allocation)
		}
	})
	slices.SortFunc(allocations, cluster.AllocationID.Compare)
	return allocations
}

// isScrubAwaitingRepair keeps the pass running until what it found is repaired, or has failed to be.
func (s *Scrubber) isScrubAwaitingRepair() bool {
	s.incomplete = slices.DeleteFunc(s.incomplete, func(allocation cluster.AllocationID) bool {
		return !s.rebuilder.IsRebuilding(allocation)
	})
	// Work moves through these queues in this order.
	return s.replicator.IsAuditing() || s.contentComparisons.CountProgressingTasks() > 0 || s.replicator.IsReplacingReplicas() ||
		len(s.incomplete) > 0
}

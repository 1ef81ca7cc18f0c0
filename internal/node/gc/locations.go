package gc

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// The controllers choose an owner's data allocations, but write to no history. So the owner's members ask for that plan
// as the allocation grows, and commit it. A plan only directs new blobs and copies: no outdated one can lose any.

const (
	// spreadingShare is the share of a member's capacity above which an allocation with history.PlacementAuto spreads.
	// On a member that lacks space it is lowSpaceSpreadingShare, so a full node spreads at most 500 allocations.
	spreadingShare, lowSpaceSpreadingShare = 0.02, 0.002
	// planDelay lets consecutive batches share a plan. relocationPlanDelay separates two pages of blobs.
	planDelay, relocationPlanDelay = 500 * time.Millisecond, 100 * time.Millisecond
	// A plan lasts for maxPlanAge, or until the allocation has grown by planGrowthShare of the node.
	maxPlanAge      = 30 * time.Second
	planGrowthShare = 0.002
	// idlePlanInterval separates the plans of an allocation that does not change. The fill of its members still may.
	idlePlanInterval = 5 * time.Minute
)

var errLocationsPending = errors.New("a data allocation has not committed its change")

// spreader exists on each member while an allocation may need plans. Collector.mutex guards all fields but pass.
type spreader struct {
	// planned is the last request whose plan is committed. It is valid until that uptime.
	planned    history.PlanRequest
	validUntil time.Duration
	order      relocationOrder
	pass       relocationPass
}

// getSpreader requires the mutex. The caller schedules a plan, whose task removes a needless spreader.
func (c *Collector) getSpreader(owner cluster.AllocationID) *spreader {
	if c.spreaders[owner] == nil {
		c.spreaders[owner] = new(spreader)
	}
	return c.spreaders[owner]
}

func (c *Collector) getRelocationOrder(owner cluster.AllocationID) (*spreader, relocationOrder) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := c.spreaders[owner]; s != nil {
		return s, s.order
	}
	return nil, relocationOrder{}
}

// consumeRelocationOrder makes the next page wait for a plan that counts the last one.
func (c *Collector) consumeRelocationOrder(s *spreader) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.order = relocationOrder{}
}

func makePlanRequest(owner cluster.AllocationID, state *history.State) history.PlanRequest {
	request := history.PlanRequest{
		Owner: owner, Placement: state.Settings.Placement, LocalBytes: state.Usage.StoredBytes, RemoteBytes: state.Usage.RemoteBytes,
	}
	if !state.Usage.IsCounted {
		request.LocalBytes = max(state.GetUsedBytes()-request.RemoteBytes, 0)
	}
	return request
}

// needsPlans reports whether the owner needs them, if minShare of a member counts as large. It is false for nearly every allocation.
func (c *Collector) needsPlans(state *history.State, minShare float64) bool {
	switch placement := state.Settings.Placement; {
	case c.PlanLocations == nil || state.Deleted || state.IsDataAllocation():
		return false
	case placement == history.PlacementSingle:
		return state.Usage.RemoteBytes > 0
	case placement == history.PlacementSpread || state.Spread.LocationCount > 0:
		return true
	default:
		localBytes := makePlanRequest(cluster.AllocationID{}, state).LocalBytes
		return localBytes > 0 && float64(localBytes/cluster.DataCount) >= minShare*float64(c.CapacityBytes)
	}
}

// observePlacement schedules a plan. turn is the member's position in the order of its group.
func (c *Collector) observePlacement(allocation cluster.AllocationID, state *history.State, turn int) {
	if c.needsPlans(state, lowSpaceSpreadingShare) {
		c.plans.Add(allocation, planDelay+time.Duration(turn)*minTakeoverDelay)
	}
}

// requestPlan replaces the present plan after delay, or later if other members precede this one.
func (c *Collector) requestPlan(owner cluster.AllocationID, delay time.Duration) {
	if group, _ := c.findMembership(owner.Group); group != nil {
		delay += time.Duration(c.getRank(group)) * planDelay
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.getSpreader(owner)
	s.validUntil = min(s.validUntil, c.getUptime()+delay)
	c.plans.Add(owner, delay)
}

// startPlans serves a member that refuses writes, whose allocations therefore no longer change.
func (c *Collector) startPlans() {
	c.mutex.Lock()
	owners := slices.SortedFunc(maps.Keys(c.spreaders), cluster.AllocationID.Compare)
	c.mutex.Unlock()
	for _, owner := range owners {
		c.requestPlan(owner, 0)
	}
}

// beginPlan returns nil unless a plan is due. state is nil without a usable replica.
func (c *Collector) beginPlan(owner cluster.AllocationID, state *history.State) *history.PlanRequest {
	group, slot := c.findMembership(owner.Group)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if group == nil || state == nil || !c.needsPlans(state, lowSpaceSpreadingShare) {
		delete(c.spreaders, owner)
		return nil
	}
	s, now, request := c.getSpreader(owner), c.getUptime(), makePlanRequest(owner, state)
	if !c.needsPlans(state, spreadingShare) && c.store.GetSpaceLevel() == kv.SpaceAvailable {
		return nil
	}
	growth := float64(request.LocalBytes+request.RemoteBytes-s.planned.LocalBytes-s.planned.RemoteBytes) / cluster.DataCount
	if now < s.validUntil && request.Placement == s.planned.Placement && growth < planGrowthShare*float64(c.CapacityBytes) {
		c.plans.Add(owner, s.validUntil-now)
		return nil
	}
	c.plans.Add(owner, time.Duration(1+getTurn(owner.Group, slot))*idlePlanInterval)
	if c.catalog.GetClusterVersion() < 5 && (request.Placement == history.PlacementDefault || !request.Placement.MaySpread()) {
		return nil
	}
	return &request
}

func (c *Collector) runPlan(owner cluster.AllocationID, done func(error)) {
	snapshot, state := c.openSnapshot(owner)
	if snapshot == nil {
		c.beginPlan(owner, nil)
		done(nil)
		return
	}
	defer snapshot.Close()
	request := c.beginPlan(owner, &state)
	if request == nil {
		done(nil)
		return
	}
	recorded := history.ListLocations(snapshot, owner)
	c.PlanLocations(*request, func(plan history.Plan, err error) {
		if err != nil {
			done(err)
			return
		}
		c.commitPlan(owner, &state, recorded, &plan, func(err error) {
			c.finishPlan(request, &plan, err == nil && (state.Format >= 5 || c.catalog.GetClusterVersion() < 5))
			done(err)
		})
	})
}

func (c *Collector) commitPlan(
	owner cluster.AllocationID, state *history.State, recorded []history.Location, plan *history.Plan, done func(error),
) {
	var changes []history.Change
	if state.Format < 5 && (plan.IsShortOfSpace || makeRelocationOrder(plan, state.Settings.Placement).byteCount > 0) {
		// Any batch upgrades the allocation, but a full or idle one may have no other. Its commit schedules the next plan.
		changes = append(changes, history.Change{Kind: history.ChangeSettings})
	} else if plan.IsShortOfSpace != state.Relocation.IsShortOfSpace {
		changes = append(changes, history.Change{Kind: history.ChangeSetShortage, IsShortOfSpace: plan.IsShortOfSpace})
	}
	changed, added := compareLocations(recorded, plan.Locations)
	// A data allocation must know its owner before a writer learns of it.
	setOwner := history.Change{Kind: history.ChangeSetOwner, Spread: &history.SpreadChange{Peer: owner}}
	c.submitToLocations(added, setOwner, func(committed []history.Location, pendingErr error) {
		for _, location := range append(changed, committed...) {
			spread := &history.SpreadChange{Peer: location.ID, Weight: location.Weight}
			changes = append(changes, history.Change{Kind: history.ChangeAddLocation, Spread: spread})
		}
		if len(changes) == 0 {
			done(pendingErr)
			return
		}
		c.submitChanges(owner, state.Head.Version, changes, func(_ uint64, err error) { done(errors.Join(err, pendingErr)) })
	})
}

func (c *Collector) finishPlan(request *history.PlanRequest, plan *history.Plan, isValid bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.spreaders[request.Owner]
	if s == nil {
		return
	}
	if s.validUntil = 0; isValid {
		s.planned, s.validUntil = *request, c.getUptime()+maxPlanAge
	}
	if s.order = makeRelocationOrder(plan, request.Placement); c.Relocate != nil {
		c.relocations.Add(request.Owner, 0)
	}
}

// compareLocations returns the recorded locations whose weight must change, and the planned ones that must be added.
func compareLocations(recorded, planned []history.Location) (changed, added []history.Location) {
	weights := map[cluster.AllocationID]uint8{}
	for _, location := range planned {
		weights[location.ID] = location.Weight
	}
	for _, location := range recorded {
		if weight := weights[location.ID]; weight != location.Weight {
			changed = append(changed, history.Location{ID: location.ID, Weight: weight})
		}
		delete(weights, location.ID)
	}
	return changed, slices.DeleteFunc(planned, func(location history.Location) bool { return weights[location.ID] == 0 })
}

// submitToLocations calls done with the locations that have committed change, and with an error unless those are all.
func (c *Collector) submitToLocations(locations []history.Location, change history.Change, done func([]history.Location, error)) {
	var mutex sync.Mutex
	var committed []history.Location
	// The additional call ends a round without locations.
	round := host.NewRound(len(locations)+1, func(int) {
		if len(committed) < len(locations) {
			done(committed, errLocationsPending)
		} else {
			done(committed, nil)
		}
	})
	defer round.FinishCall(nil)
	for _, location := range locations {
		c.Submit(location.ID, history.Operation{Author: Author, Changes: []history.Change{change}}, func(result history.Result, err error) {
			isRepeatedDeletion := change.Kind == history.ChangeDeleteAllocation && result.Status == history.StatusDeleted
			if err == nil && (result.Status == history.StatusOK || isRepeatedDeletion) {
				mutex.Lock()
				committed = append(committed, location)
				mutex.Unlock()
			}
			round.FinishCall(err)
		})
	}
}

// deleteDataAllocations requires the committed state of a deleted owner. If no member completes it, runOwnerCheck does.
func (c *Collector) deleteDataAllocations(owner cluster.AllocationID, deleted *history.State, done func(error)) {
	// With the default, a plan may have created data allocations that the owner has not committed.
	if c.PlanLocations == nil || (deleted.Settings.Placement == history.PlacementDefault && deleted.Format < 5) {
		done(nil)
		return
	}
	c.PlanLocations(history.PlanRequest{Owner: owner, Placement: history.PlacementSingle}, func(plan history.Plan, err error) {
		if err != nil {
			done(err)
			return
		}
		deletion := history.Change{Kind: history.ChangeDeleteAllocation}
		c.submitToLocations(plan.Locations, deletion, func(_ []history.Location, err error) { done(err) })
	})
}

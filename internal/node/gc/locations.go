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
// after each change of the allocation, and commit it. A plan only directs new blobs: no outdated one can lose any.

const (
	// spreadingShare is the share of a member's capacity above which an allocation with history.PlacementAuto spreads.
	spreadingShare = 0.02
	// planDelay lets consecutive batches share a plan.
	planDelay = time.Second
)

var errLocationsPending = errors.New("a data allocation has not committed its change")

// observePlacement schedules a plan. turn is the member's position in the order of its group.
func (c *Collector) observePlacement(allocation cluster.AllocationID, state *history.State, turn int) {
	if state.Settings.Placement == history.PlacementDefault || c.PlanLocations == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state.Deleted || !state.Settings.Placement.MaySpread() {
		delete(c.planDelays, allocation)
		return
	}
	c.planDelays[allocation] = planDelay + time.Duration(turn)*minTakeoverDelay
	c.plans.Add(allocation, c.planDelays[allocation])
}

// startPlans serves a member that refuses writes, whose allocations therefore no longer change.
func (c *Collector) startPlans() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, allocation := range slices.SortedFunc(maps.Keys(c.planDelays), cluster.AllocationID.Compare) {
		c.plans.Add(allocation, c.planDelays[allocation])
	}
}

func (c *Collector) needsLocations(state *history.State) bool {
	if state.Settings.Placement != history.PlacementAuto {
		return state.Settings.Placement == history.PlacementSpread
	}
	isLarge := float64(state.Usage.StoredBytes/cluster.DataCount) >= spreadingShare*float64(c.CapacityBytes)
	return isLarge || state.Spread.LocationCount > 0 || c.store.GetSpaceLevel() != kv.SpaceAvailable
}

func (c *Collector) runPlan(owner cluster.AllocationID, done func(error)) {
	snapshot, state := c.openSnapshot(owner)
	if snapshot == nil {
		done(nil)
		return
	}
	recorded := history.ListLocations(snapshot, owner)
	snapshot.Close()
	if group, _ := c.findMembership(owner.Group); group == nil || !c.needsLocations(&state) {
		done(nil)
		return
	}
	c.PlanLocations(owner, state.Settings.Placement, func(planned []history.Location, err error) {
		if err != nil {
			done(err)
			return
		}
		changed, added := compareLocations(recorded, planned)
		// A data allocation must know its owner before a writer learns of it.
		setOwner := history.Change{Kind: history.ChangeSetOwner, Spread: &history.SpreadChange{Peer: owner}}
		c.submitToLocations(added, setOwner, func(committed []history.Location, pendingErr error) {
			var changes []history.Change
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
	})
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
	if deleted.Settings.Placement == history.PlacementDefault || c.PlanLocations == nil {
		done(nil)
		return
	}
	c.PlanLocations(owner, history.PlacementSingle, func(locations []history.Location, err error) {
		if err != nil {
			done(err)
			return
		}
		deletion := history.Change{Kind: history.ChangeDeleteAllocation}
		c.submitToLocations(locations, deletion, func(_ []history.Location, err error) { done(err) })
	})
}

package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// addDataAllocations gives the first allocation a data allocation in each other group, as the controllers would.
func (s *simulation) addDataAllocations() {
	owner := s.allocations[0]
	commit := func(model *allocationModel, change history.Change) {
		c, isCommitted := s.newClient(model), false
		c.submitThen(c.newOperation(change), func(history.Result) { isCommitted = true })
		if !s.clock.AdvanceUntil(availabilityTimeout, func() bool { return isCommitted }) {
			s.failf("liveness: %v fails on a healthy cluster", change.Kind)
		}
	}
	for _, g := range s.groups[1:] {
		g.createAllocation()
		data := g.models[len(g.models)-1]
		data.owner, owner.locations = owner, append(owner.locations, data)
		commit(data, history.Change{Kind: history.ChangeSetOwner, Spread: &history.SpreadChange{Peer: owner.id}})
		commit(owner, history.Change{Kind: history.ChangeAddLocation, Spread: &history.SpreadChange{Peer: data.id}})
	}
	if s.drawChance(2) {
		commit(owner, makeRetentionChange(0))
	}
	// The workload must not continue with a client of a data allocation.
	for _, c := range s.clients {
		c.crashProcess()
	}
}

// startSpreadWrite saves a file in the allocation that has data allocations.
func (g *placementGroup) startSpreadWrite() {
	if c := g.groups[0].drawClient(); len(c.model.locations) > 0 {
		c.startStagedWrite(history.Change{Kind: history.ChangePut, Path: g.drawPath()}, g.drawStagedContent(), nil)
	}
}

// isolateGroup cuts off all members.
func (g *placementGroup) isolateGroup() {
	g.setIsolation(cluster.AllSlots, true)
	g.scheduleFaultEnd(func() { g.setIsolation(cluster.AllSlots, false) })
}

// drawPlacement passes proceed the placement of an upload, or nil. The range may be an old one, and may be sealed at any time.
func (c *client) drawPlacement(proceed func(staging.Placement)) {
	s := c.sim
	switch {
	case len(c.model.locations) == 0 || s.drawChance(8):
		proceed(nil)
	case c.reservation != nil && s.drawChance(2):
		proceed(c.reservation.PlaceBlob)
	default:
		location, blobCount := drawElement(s, c.model.locations...).id, drawElement[uint32](s, 1, 3, 16)
		c.stager.ReserveRange(plainRouter{c}, c.model.id, location, blobCount, func(reservation *staging.Reservation, err error) {
			if c.reservation = reservation; err != nil {
				proceed(nil)
				return
			}
			if s.drawChance(2) {
				c.AfterFunc(s.drawLongDelay(), func() { reservation.SealRange(plainRouter{c}, func(error) {}) })
			}
			proceed(reservation.PlaceBlob)
		})
	}
}

// plainRouter implements staging.Router for writes without content.
type plainRouter struct{ client *client }

func (r plainRouter) GetCoordinator(cluster.AllocationID) *coordinator.Coordinator {
	return r.client.coordinator
}

func (r plainRouter) Commit(write router.Write, done func(history.Result, error)) (cancel func(error)) {
	return r.client.submitWrite(r.client.newOperation(write.Submission.Operation.Changes...), done)
}

// switchAllocation returns a client of allocation in the same process.
func (c *client) switchAllocation(allocation cluster.AllocationID) *client {
	switch model := c.sim.getModel(allocation); {
	case model == c.model:
		return c
	case c.router != nil:
		return c.newRoutedClient(model)
	default:
		return &client{process: c.process, model: model, coordinator: coordinator.NewCoordinator(c.env, model.id, coordinator.Options{})}
	}
}

// commitInDataAllocation is contentRouter.Commit for the operation that stores the blobs of the client's write.
func (c *client) commitInDataAllocation(write router.Write, done func(history.Result, error)) (cancel func(error)) {
	data := c.switchAllocation(write.Allocation)
	r := &contentRouter{client: data, template: data.newOperation(write.Submission.Operation.Changes...), afterConfirmation: func() {}}
	r.template.evidence = newContentEvidence(c.process)
	return r.Commit(write, done)
}

// listRemoteBlobs returns the blobs in data allocations that the latest version names, possibly more than once.
func (m *allocationModel) listRemoteBlobs() (blobs []history.Blob) {
	if len(m.locations) > 0 && !m.getLatest().state.Deleted {
		for reference := range history.ScanReferences(m.store, m.id, nil) {
			for _, extent := range reference.RemoteExtents {
				blobs = append(blobs, extent.Blob)
			}
		}
	}
	return blobs
}

// checkRemoteBlobs requires, after each decided batch of an owner or a data allocation, that no referenced blob is deleted.
func (m *allocationModel) checkRemoteBlobs(batch *history.SealedBatch, effects *history.Effects) {
	s, owner := m.sim, cmp.Or(m.owner, m)
	for _, blob := range owner.listRemoteBlobs() {
		if !s.getModel(blob.Location).isLive(blob.ID) {
			s.failf("spreading: %v names blob %v, which %v does not have", owner.id, blob.ID, blob.Location)
		}
	}
	for index := range batch.Operations {
		kind, hasReleased := batch.Operations[index].Changes[0].Kind, len(effects.Released) > 0
		s.markIf(kind == history.ChangeDeleteBlobs && hasReleased, markRemoteBlobDeleted)
		s.markIf(kind == history.ChangeCloseRange && hasReleased, markAbandonedBlobDeleted)
		s.markIf(kind == history.ChangeStoreBlobs && effects.Outcome.Results[index].Status == history.StatusBlobAborted, markLateBlobRefused)
		s.markIf(kind == history.ChangeDeleteAllocation && m.owner != nil, markDataAllocationDeleted)
	}
}

// countRemoteHolders is countFewestHolders for extents in data allocations, each of which may be confirmed in any one epoch.
func (s *simulation) countRemoteHolders(checks []stripeCheck, extents []history.Extent) int {
	fewest := cluster.MemberCount
	for _, extent := range extents {
		holderCount, data := 0, s.getModel(extent.Blob.Location)
		extent.Blob = extent.Blob.OmitLocation()
		for _, check := range checks {
			if check.request.Allocation == data.id {
				holderCount = max(holderCount, data.countFewestHolders(checks, check.request.Epoch, []history.Extent{extent}))
			}
		}
		fewest = min(fewest, holderCount)
	}
	return fewest
}

// waitUntilCollected requires that, at rest, the data allocations have no blob that their owner does not name.
func (m *allocationModel) waitUntilCollected() {
	s := m.sim
	for deadline := s.clock.GetElapsed() + convergenceTimeout; m.findUncollectedBlob() != nil; s.clock.Advance(time.Second) {
		if s.clock.GetElapsed() > deadline {
			s.failf("spreading: %v", m.findUncollectedBlob())
		}
	}
	for _, data := range m.locations {
		data.group.waitUntilConverged()
	}
	m.group.waitUntilConverged()
}

func (m *allocationModel) findUncollectedBlob() error {
	state, isNamed := &m.getLatest().state, map[cluster.UniqueID]bool{}
	if state.Spread.OpenRangeCount > 0 || state.Spread.QueuedCount > 0 {
		return fmt.Errorf("%v has unfinished work: %+v", m.id, state.Spread)
	}
	for _, blob := range m.listRemoteBlobs() {
		isNamed[blob.ID] = true
	}
	for _, data := range m.locations {
		if data.getLatest().state.Deleted != state.Deleted {
			return fmt.Errorf("the deletion of %v is %t, unlike that of its owner", data.id, !state.Deleted)
		}
		for _, blob := range data.listLiveBlobs() {
			if !isNamed[blob.ID] {
				return fmt.Errorf("%v keeps blob %v, which its owner does not name", data.id, blob.ID)
			}
		}
	}
	return m.findNeedlessKeptFile()
}

package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/node/relocation"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// startRelocations runs one or two from a recent state of the owner, to any of its groups. A calm period lets most of them finish.
func (g *placementGroup) startRelocations() {
	start := func() {
		for range drawElement(g.simulation, 1, 2) {
			g.groups[0].drawClient().startRelocation()
		}
	}
	if g.drawChance(2) {
		start()
		return
	}
	g.runWithHealthyNetwork(func() {
		start()
		g.clock.Advance(30 * time.Millisecond)
	})
}

func (c *client) startRelocation() {
	s, m := c.sim, c.model
	version := &m.versions[m.declared-min(m.declared, drawElement[uint64](s, 0, 0, 3))]
	if len(m.locations) == 0 || version.state.Deleted || version.state.Format < 5 {
		return
	}
	request := gc.RelocationRequest{
		Owner: m.id, Target: drawElement(s, append([]*allocationModel{m}, m.locations...)...).id,
		Pace: func(_ int, next func()) { c.AfterFunc(0, next) },
	}
	for path, extents := range history.ScanCurrentFiles(version.view, m.id, "") {
		for _, extent := range extents {
			if !extent.IsHole() {
				request.Blobs = append(request.Blobs, gc.RelocatedBlob{Path: path, Blob: extent.Blob})
			}
		}
	}
	if len(request.Blobs) > 0 {
		c.pendingCount++
		started := &relocation.Relocation{
			Environment: c.env, Stager: c.stager, Router: relocationRouter{plainRouter{c}}, RelocationRequest: request,
		}
		started.Start(func(uint64, error) { c.pendingCount-- })
	}
}

// relocationRouter also commits content.
type relocationRouter struct{ plainRouter }

func (r relocationRouter) Commit(write router.Write, done func(history.Result, error)) (cancel func(error)) {
	c, changes := r.client, write.Submission.Operation.Changes
	if write.Confirm == nil {
		return plainRouter{c.switchAllocation(write.Allocation)}.Commit(write, done)
	}
	for index := range changes {
		for _, blob := range changes[index].Content.Staged {
			c.sim.getModel(write.Allocation).getBlob(blob.ID).isStaged = true
		}
	}
	// The checks treat the operations of that author as the collectors'.
	write.Submission.Operation.Author = ""
	content := &contentRouter{client: c, template: c.newOperation(changes...), afterConfirmation: func() {}}
	content.template.evidence = newContentEvidence(c.process)
	return content.Commit(write, done)
}

// findCopy returns the blob that has the content of blob at version.
func (m *allocationModel) findCopy(version *modelVersion, blob history.Blob) history.Blob {
	query := &history.Query{Kind: history.QueryCopy, Blob: blob.ID}
	if file := history.AnswerQuery(version.view, m.id, &version.state, query).File; file != nil {
		return file.Extents[0].Blob
	}
	return blob
}

// followRelocations makes a file of an earlier answer name the blobs that its reader finds at version. file may be nil.
func (m *allocationModel) followRelocations(version *modelVersion, file *history.File) *history.File {
	if file == nil || version.state.Relocation.CopyCount == 0 {
		return file
	}
	followed := *file
	followed.Extents = slices.Clone(file.Extents)
	for index := range followed.Extents {
		followed.Extents[index].Blob = m.findCopy(version, file.Extents[index].Blob)
	}
	return &followed
}

// checkRelocations requires that each copy which batch has published was on all members of its group.
func (m *allocationModel) checkRelocations(batch *history.SealedBatch) {
	s, before := m.sim, &m.versions[batch.Version-1]
	if m.getLatest().state.Relocation.LastVersion != batch.Version {
		return
	}
	for _, extents := range history.ScanCurrentFiles(before.view, m.id, "") {
		for _, extent := range extents {
			source, target := extent.Blob, m.findCopy(m.getLatest(), extent.Blob)
			if source == target {
				continue
			}
			file := &history.File{Extents: []history.Extent{{Blob: target, Length: target.Size}}}
			if m.hasStripe(file, func(stripe *stripeModel) bool { return slices.Contains(stripe.joinEpochs[:], 0) }) {
				s.failf("relocation: version %d replaces blob %v by %v, which a member has never stored", batch.Version, source.ID, target.ID)
			}
			s.markIf(!source.IsRemote() && target.IsRemote(), markBlobRelocated)
			s.markIf(source.IsRemote() && !target.IsRemote(), markBlobReturned)
		}
	}
}

// checkReadsAcrossRelocation requires, on a healthy cluster, that a reader gets the same bytes with the blobs from before a relocation.
func (m *allocationModel) checkReadsAcrossRelocation() {
	s, c := m.sim, m.sim.newClient(m)
	blobs := slices.DeleteFunc(append(m.listLiveBlobs(), m.listRemoteBlobs()...), func(blob history.Blob) bool {
		return s.getModel(blob.GetAllocation(m.id)).getStripe(blob.ID, 0).isLost
	})
	contents := map[cluster.UniqueID][]byte{}
	readBlobs := func() {
		for _, blob := range blobs {
			c.readFirstStripe(blob, func(data []byte, err error) {
				current := m.findCopy(m.getLatest(), blob)
				isNeeded := slices.Contains(append(m.listLiveBlobs(), m.listRemoteBlobs()...), current)
				if expected, isFound := contents[blob.ID]; isNeeded && (err != nil || (isFound && !bytes.Equal(data, expected))) {
					s.failf("relocation: a read of blob %v returns other bytes, or the error %v", blob.ID, err)
				}
				s.markIf(current != blob, markReaderFollowsRelocation)
				contents[blob.ID] = data
			})
		}
	}
	relocateTwice := func() {
		c.startRelocation()
		c.startRelocation()
	}
	for _, step := range []func(){readBlobs, relocateTwice, m.waitUntilCollected, readBlobs} {
		if step(); !s.clock.AdvanceUntil(convergenceTimeout, func() bool { return c.pendingCount == 0 }) {
			s.failf("liveness: a relocation or a read has not returned within %v", convergenceTimeout)
		}
	}
}

func (c *client) readFirstStripe(blob history.Blob, done func([]byte, error)) {
	c.pendingCount++
	request := coordinator.StripeRequest{Allocation: blob.GetAllocation(c.model.id), Blob: blob.ID, Class: wire.ClassBulk}
	coordinator.FetchFileStripe(c.env, c.model.id, request, func(bySlot *erasure.Fragments, err error) {
		if c.pendingCount--; err != nil {
			done(nil, err)
		} else {
			done(erasure.Decode(nil, new(erasure.OrderByShard(blob.ID, bySlot)), erasure.GetStripeSize(blob.Size, 0)))
		}
	})
}

package engine

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/spreading"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// smallUploadConcurrency bounds the payloads of one mutation that are staged at a time.
const smallUploadConcurrency = 16

func isSpreadSize(payload []byte) bool { return len(payload) >= history.MinSpreadSize }

// CommitTo is Commit of a valid operation to a resolved ID. It checks no grant, and frees no blob of m after an error.
// While the allocation's group is short of space, the larger payloads go to its data allocations.
func (c Call) CommitTo(ctx context.Context, id cluster.AllocationID, m *Mutation) (history.Result, error) {
	if !slices.ContainsFunc(m.payloads, isSpreadSize) {
		return c.commitMutation(ctx, id, m)
	}
	var refusal error
	if !c.engine.locations.IsShortOfSpace(id) {
		result, err := c.commitMutation(ctx, id, m)
		if refusal = err; !errors.Is(err, wire.ErrNoSpace) || errors.Is(err, wire.ErrOutcomeUnknown) {
			return result, err
		}
	}
	if locations := c.findLocations(ctx, id); len(locations) > 0 {
		return c.commitSpread(ctx, spreading.Target{Owner: id, Locations: locations}, m)
	}
	if refusal != nil {
		return history.Result{}, refusal
	}
	return c.commitMutation(ctx, id, m)
}

// findLocations returns the cached ones if its read fails. The commit then reports the cause.
func (c Call) findLocations(ctx context.Context, id cluster.AllocationID) []history.Location {
	if _, isRecent := c.engine.locations.GetLocations(id); !isRecent {
		// A read of one path does not wait for the undecided writes to others.
		_, _ = c.ReadAllocation(ctx, id, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: "/", HasRange: true}})
	}
	locations, _ := c.engine.locations.GetLocations(id)
	return locations
}

// commitSpread commits a copy of m, in which the larger payloads are staged.
func (c Call) commitSpread(ctx context.Context, target spreading.Target, m *Mutation) (result history.Result, err error) {
	m.allocation = target.Owner
	spread := &Mutation{Operation: m.Operation, Base: m.Base}
	if m.Base.hasVersion() || m.Base.startedAt.IsZero() {
		err = c.stagePayloads(ctx, target, spread, m.payloads)
	} else {
		// The upload may outlast the members' logs of the start time.
		tracker := c.startBaseTrackerAt(ctx, "", m.Base.startedAt, baseReadDelay-time.Since(m.Base.startedAt))
		err = c.stagePayloads(ctx, target, spread, m.payloads)
		if base := tracker.FinishBase(); base.allocation == target.Owner {
			spread.Base = base
		}
	}
	if err == nil {
		// A refusal would waste the upload.
		c.deadline.MarkAdmitted()
		result, err = c.commitMutation(ctx, target.Owner, spread)
	}
	if err != nil {
		c.abortBlobs(spread.bodies, err)
	} else {
		c.forgetBlobs(spread.bodies)
	}
	return result, err
}

// stagePayloads gives m, which has no content yet, each of payloads either as a body or as it is.
func (c Call) stagePayloads(ctx context.Context, target spreading.Target, m *Mutation, payloads [][]byte) error {
	var uploads errgroup.Group
	uploads.SetLimit(smallUploadConcurrency)
	m.Operation.Changes = slices.Clone(m.Operation.Changes)
	bodies := make([]*transfer.StagedBody, len(m.Operation.Changes))
	for index := range m.Operation.Changes {
		content := &m.Operation.Changes[index].Content
		if !content.IsInline() {
			continue
		}
		payload := payloads[0]
		if payloads = payloads[1:]; !isSpreadSize(payload) {
			m.payloads = append(m.payloads, payload)
			continue
		}
		uploads.Go(func() (err error) {
			bodies[index], _, err = c.engine.placer.Upload(ctx, target, transfer.UploadRequest{
				Stager: c.engine.stager, Deadline: c.deadline, Body: bytes.NewReader(payload), DeclaredSize: content.Size, OmitDigest: true,
			})
			content.Staged, content.Inline = bodies[index].Blobs, cluster.UniqueID{}
			return err
		})
	}
	err := uploads.Wait()
	m.bodies = slices.DeleteFunc(bodies, func(body *transfer.StagedBody) bool { return body == nil })
	return err
}

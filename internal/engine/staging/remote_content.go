package staging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// maxStoreDuration is for how long the confirmation that precedes a store also stands for that of the owner's attempt.
const maxStoreDuration = 500 * time.Millisecond

// storeRemoteBlobs commits the write's remote blobs in their data allocations, unless an earlier attempt has, and then calls proceed.
// From then on the members there repair them, and no timeout but that of the owner's range frees them.
func (c *confirmation) storeRemoteBlobs(proceed func()) {
	w, stores := c.write, makeStores(c.write.Allocation, c.write.staged)
	if len(stores) == 0 || w.isStored {
		proceed()
		return
	}
	startedAt, pendingCount, cancels := w.env.Clock.GetElapsed(), len(stores), make([]func(error), len(stores))
	c.cancelCheck = func() {
		for _, cancel := range cancels {
			cancel(context.Canceled)
		}
	}
	finishStore := func(location cluster.AllocationID, err error) {
		switch pendingCount--; {
		case errors.Is(err, wire.ErrNoSpace) && errors.Is(err, wire.ErrOutcomeUnknown):
			c.endConfirmation(0, fmt.Errorf("%w: in data allocation %v", wire.ErrNoSpace, location))
		case errors.Is(err, wire.ErrNoSpace), errors.Is(err, wire.ErrPermission), errors.Is(err, StatusError(history.StatusBlobAborted)):
			c.endConfirmation(0, err)
		case err != nil:
			// The owner has not seen the write, so its outcome is known. The text alone is kept, because the error must have one class.
			c.endConfirmation(0, fmt.Errorf("%w: data allocation %v: %s", wire.ErrUnavailable, location, err.Error()))
		case pendingCount == 0 && c.done != nil:
			if w.isStored = true; w.env.Clock.GetElapsed()-startedAt < maxStoreDuration {
				c.request.Staged = slices.DeleteFunc(slices.Clone(w.staged), history.Blob.IsRemote)
			}
			proceed()
		}
	}
	for index, store := range stores {
		store.Deadline, store.RetryDeadline = startedAt+c.request.Timeout, w.RetryDeadline
		cancels[index] = w.stager.Commit(w.router, store, func(result history.Result, err error) {
			c.events.Run(func() { finishStore(store.Allocation, getResultError(result, err)) })
		})
	}
}

// convertExpiredStore gives a store whose fragments are gone the result that it would have, so that the writer can stage them again.
// Unlike the owner's members, those of a data allocation do not count an aborted blob as held, so the store is never evaluated.
func (c *confirmation) convertExpiredStore(err error) error {
	if errors.Is(err, coordinator.ErrStripeAbsent) && c.operation.Changes[0].Kind == history.ChangeStoreBlobs {
		return StatusError(history.StatusBlobAborted)
	}
	return err
}

// makeStores returns one write for each location of blobs.
func makeStores(owner cluster.AllocationID, blobs []history.Blob) (stores []router.Write) {
	for _, blob := range blobs {
		if !blob.IsRemote() {
			continue
		}
		index := slices.IndexFunc(stores, func(store router.Write) bool { return store.Allocation == blob.Location })
		if index < 0 {
			change := history.Change{Kind: history.ChangeStoreBlobs, Spread: &history.SpreadChange{Peer: owner}}
			index, stores = len(stores), append(stores, makeWrite(blob.Location, change))
		}
		content := &stores[index].Submission.Operation.Changes[0].Content
		content.Staged, content.Size = append(content.Staged, blob.OmitLocation()), content.Size+blob.Size
	}
	return stores
}

// splitByAllocation returns request with only its local content, followed by a request for each data allocation.
// Each remote blob must be stored already.
func splitByAllocation(request coordinator.ConfirmationRequest) []coordinator.ConfirmationRequest {
	staged, shared := request.Staged, slices.Clip(request.Shared)
	request.Staged, request.Shared = nil, nil
	for _, blob := range staged {
		if blob.IsRemote() {
			shared = append(shared, history.Extent{Blob: blob, Length: blob.Size})
		} else {
			request.Staged = append(request.Staged, blob)
		}
	}
	requests, indexes := []coordinator.ConfirmationRequest{request}, map[cluster.AllocationID]int{request.Allocation: 0}
	for _, extent := range shared {
		allocation := extent.Blob.GetAllocation(request.Allocation)
		if _, isFound := indexes[allocation]; !isFound {
			indexes[allocation] = len(requests)
			requests = append(requests, coordinator.ConfirmationRequest{Allocation: allocation, Timeout: request.Timeout})
		}
		extent.Blob = extent.Blob.OmitLocation()
		requests[indexes[allocation]].Shared = append(requests[indexes[allocation]].Shared, extent)
	}
	return requests
}

// ConfirmAllGroups is coordinator.ConfirmDurability for content that may be in data allocations. done gets the epoch of the local content.
func ConfirmAllGroups(env *wire.Environment, request coordinator.ConfirmationRequest, done func(cluster.Epoch, error)) (cancel func()) {
	requests := splitByAllocation(request)
	if len(requests) == 1 {
		return coordinator.ConfirmDurability(env, request, done)
	}
	var ownerEpoch cluster.Epoch
	var events taskqueue.Serial
	var firstError error
	cancels, pendingCount := make([]func(), len(requests)), len(requests)
	for index := range requests {
		cancels[index] = coordinator.ConfirmDurability(env, requests[index], func(epoch cluster.Epoch, err error) {
			events.Run(func() {
				if firstError = cmp.Or(firstError, err); index == 0 {
					ownerEpoch = epoch
				}
				if pendingCount--; pendingCount == 0 {
					done(ownerEpoch, firstError)
				}
			})
		})
	}
	return func() {
		for _, cancel := range cancels {
			cancel()
		}
	}
}

package staging

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// storeRemoteBlobs commits the blobs of remaining in their data allocations, one of those at a time, and then commits the operation.
// From then on the members there repair them, and no timeout but that of the owner's range frees them.
func (w *confirmedWrite) storeRemoteBlobs(remaining []history.Blob) {
	if len(remaining) == 0 {
		w.commitOperation()
		return
	}
	location := remaining[0].Location
	store := history.Change{Kind: history.ChangeStoreBlobs, Spread: &history.SpreadChange{Peer: w.Allocation}}
	var others []history.Blob
	for _, blob := range remaining {
		if blob.Location == location {
			store.Content.Staged, store.Content.Size = append(store.Content.Staged, blob.OmitLocation()), store.Content.Size+blob.Size
		} else {
			others = append(others, blob)
		}
	}
	write := makeWrite(location, store)
	write.Deadline, write.RetryDeadline = w.Deadline, w.RetryDeadline
	w.cancelOperation = w.stager.Commit(w.router, write, func(result history.Result, err error) {
		w.events.Run(func() {
			switch err = cmp.Or(w.cancelCause, getResultError(result, err)); {
			case errors.Is(err, wire.ErrOutcomeUnknown):
				// The owner has not seen the write, so its outcome is known.
				w.endWrite(history.Result{}, fmt.Errorf("%w: data allocation %v: %s", wire.ErrUnavailable, location, err.Error()))
			case err != nil:
				w.endWrite(history.Result{}, err)
			default:
				w.storeRemoteBlobs(others)
			}
		})
	})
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

// confirmAllGroups is coordinator.ConfirmDurability for content that may be in data allocations. done gets the owner's epoch.
func confirmAllGroups(env *wire.Environment, request coordinator.ConfirmationRequest, done func(cluster.Epoch, error)) (cancel func()) {
	requests := splitByAllocation(request)
	if len(requests) == 1 {
		return coordinator.ConfirmDurability(env, request, done)
	}
	// Without local content the submission still needs an epoch, so that a coordinator returns it instead of sending it again.
	var ownerEpoch cluster.Epoch
	if group := env.Directory.GetGroup(request.Allocation.Group); group != nil {
		ownerEpoch = group.Epoch
	}
	var events taskqueue.Serial
	var firstError error
	cancels, pendingCount := make([]func(), len(requests)), len(requests)
	for index := range requests {
		cancels[index] = coordinator.ConfirmDurability(env, requests[index], func(epoch cluster.Epoch, err error) {
			events.Run(func() {
				if firstError = cmp.Or(firstError, err); index == 0 {
					ownerEpoch = cmp.Or(epoch, ownerEpoch)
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

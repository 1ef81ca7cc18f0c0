package coordinator

import (
	"cmp"
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// mayBeRelocated reports whether the absent fragments are worth a read of the owner. A few members that are being rebuilt are not.
func (f *stripeFetch) mayBeRelocated() bool {
	isImpossible := f.errors.FindFailed(nil).Count() > cluster.MemberCount-cluster.DataCount
	return f.errors.FindFailed(kv.ErrFragmentAbsent) != 0 && (isImpossible || f.env.Clock.GetElapsed()-f.startedAt >= refusalDelay/2)
}

// FetchFileStripe is FetchStripe for a blob that a file of owner has named at some time. If owner has relocated the blob since,
// the fragments are those of its copy. They and the payloads are still in the slots that their shards have in request.Blob.
func FetchFileStripe(
	env *wire.Environment, owner cluster.AllocationID, request StripeRequest, done func(*erasure.Fragments, error),
) (cancel func(cause error)) {
	f := &fileStripeFetch{env: env, owner: owner, request: request, done: done}
	request.reportAbsence = func() { f.events.Run(f.findCopy) }
	f.events.Run(func() {
		f.cancel = FetchStripe(env, request, func(fragments *erasure.Fragments, err error) {
			f.events.Run(func() { f.finishOriginal(fragments, err) })
		})
	})
	return func(cause error) {
		f.events.Run(func() {
			f.isCanceled = true
			if f.cancel(cause); f.err != nil {
				f.finishOriginal(nil, cause)
			}
		})
	}
}

// fileStripeFetch continues the fetch of the original during the search for a copy, so that the search delays no result or failure.
type fileStripeFetch struct {
	env     *wire.Environment
	owner   cluster.AllocationID
	request StripeRequest
	events  taskqueue.Serial
	// done is nil after the end, and once the fetch of the copy has taken it over. cancel is that of the last fetch.
	done                    func(*erasure.Fragments, error)
	cancel                  func(cause error)
	isSearching, isCanceled bool
	// copied is the result of the search.
	copied *history.Blob
	// err is the failure of the original.
	err error
}

func (f *fileStripeFetch) findCopy() {
	if f.done == nil || f.isCanceled {
		return
	}
	f.isSearching = true
	options := ReadOptions{Query: history.Query{Kind: history.QueryCopy, Blob: f.request.Blob}}
	NewCoordinator(f.env, f.owner, Options{}).Read(options, func(result *ReadResult, err error) {
		f.events.Run(func() {
			if f.isSearching = false; err == nil && result.Answer.File != nil && result.Answer.File.Extents[0].Blob.ID != f.request.Blob {
				f.copied = &result.Answer.File.Extents[0].Blob
			}
			if f.err != nil {
				f.finishOriginal(nil, f.err)
			} else if f.copied != nil {
				f.cancel(context.Canceled)
			}
		})
	})
}

func (f *fileStripeFetch) finishOriginal(fragments *erasure.Fragments, err error) {
	switch f.err = err; {
	case f.done == nil:
	case err != nil && f.copied != nil && !f.isCanceled:
		f.fetchCopy()
	case err == nil || !f.isSearching || f.isCanceled:
		done := f.done
		f.done = nil
		done(fragments, err)
	}
}

// fetchCopy leaves the buffers of the original's fragments to the garbage collector.
func (f *fileStripeFetch) fetchCopy() {
	original, request := f.request, f.request
	request.Allocation, request.Blob, request.Needed = f.copied.GetAllocation(f.owner), f.copied.ID, 0
	request.Present, request.Payloads = erasure.Fragments{}, new([cluster.MemberCount][]byte)
	for index := range cluster.MemberCount {
		if original.Needed.Has(erasure.GetShardSlot(original.Blob, index)) {
			request.Needed.Add(erasure.GetShardSlot(request.Blob, index))
		}
	}
	done := f.done
	f.done = nil
	f.cancel = FetchFileStripe(f.env, f.owner, request, func(bySlot *erasure.Fragments, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		fragments, payloads := new(erasure.Fragments), cmp.Or(original.Payloads, new([cluster.MemberCount][]byte))
		for index := range cluster.MemberCount {
			slot, copySlot := erasure.GetShardSlot(original.Blob, index), erasure.GetShardSlot(request.Blob, index)
			fragments[slot], payloads[slot] = bySlot[copySlot], request.Payloads[copySlot]
		}
		done(fragments, nil)
	})
}

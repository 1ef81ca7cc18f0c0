// Package relocation copies blobs of an allocation to another of its groups, and commits their move. Package gc decides which and when.
// Like that, it performs no I/O, starts no goroutine and reads no clock of its own.
package relocation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// copyConcurrency is the number of blobs that a relocation copies at a time.
	copyConcurrency = 8
	// The members beyond a write quorum have maxHolderChecks times holderCheckInterval for their fragments.
	maxHolderChecks     = 20
	holderCheckInterval = 250 * time.Millisecond
)

var errCopyIncomplete = errors.New("a member of the target group lacks a fragment of each copy")

// Relocation performs one request.
// A blob moves only once all members of Target have its copy, so no file loses redundancy. Any number may run at once, or be abandoned.
type Relocation struct {
	Environment *wire.Environment
	Stager      *staging.Stager
	Router      staging.Router
	gc.RelocationRequest

	events      taskqueue.Serial
	reservation *staging.Reservation
	// changes has one for each blob that is copied. runningCount others are being copied.
	changes      []history.Change
	runningCount int
	// copies also has those that are incomplete.
	copies []history.Blob
	// err is the first failure of a copy.
	err  error
	done func(version uint64, err error)
}

// Start calls done with the version that has relocated some of the blobs, or with an error.
func (r *Relocation) Start(done func(version uint64, err error)) {
	r.done = done
	if r.Target == r.Owner {
		r.events.Run(r.startCopies)
		return
	}
	r.Stager.ReserveCopies(r.Router, r.Owner, r.Target, uint32(len(r.Blobs)), func(reservation *staging.Reservation, err error) {
		if r.reservation = reservation; err != nil {
			done(0, err)
		} else {
			r.events.Run(r.startCopies)
		}
	})
}

func (r *Relocation) startCopies() {
	for ; len(r.Blobs) > 0 && r.runningCount < copyConcurrency; r.Blobs = r.Blobs[1:] {
		source := r.Blobs[0]
		upload := r.Stager.StartUpload(r.Owner, erasure.CountStripes(source.Size), new(deadline.Deadline))
		if r.reservation != nil {
			upload.Placement = r.reservation.PlaceBlob
		}
		r.runningCount++
		r.copyStripes(source, upload, 0)
	}
	if r.runningCount == 0 {
		r.checkHolders(1)
	}
}

// copyStripes copies those of source from index on.
func (r *Relocation) copyStripes(source gc.RelocatedBlob, upload *staging.Upload, index uint32) {
	size := erasure.GetStripeSize(source.Size, index)
	if size == 0 {
		r.finishCopy(source, upload, nil)
		return
	}
	sendStripe := func(data []byte, err error) {
		if err != nil {
			upload.Cancel(err)
			r.finishCopy(source, upload, err)
			return
		}
		upload.AddStripe(size, func(stripe *staging.Stripe, err error) {
			if err != nil {
				r.finishCopy(source, upload, nil)
				return
			}
			stripe.Send(new(erasure.Encode(stripe.Blob, stripe.Index, data)), func() {})
			r.copyStripes(source, upload, index+1)
		})
	}
	r.Pace(size, func() { r.readStripe(source.Blob, index, sendStripe) })
}

// readStripe verifies the stripe's own checksum too, because the copy gets new ones.
func (r *Relocation) readStripe(source history.Blob, index uint32, done func([]byte, error)) {
	request := coordinator.StripeRequest{Allocation: source.GetAllocation(r.Owner), Blob: source.ID, Stripe: index, Class: wire.ClassRepair}
	coordinator.FetchStripe(r.Environment, request, func(bySlot *erasure.Fragments, err error) {
		if err != nil {
			done(nil, err)
		} else {
			done(erasure.Decode(nil, new(erasure.OrderByShard(source.ID, bySlot)), erasure.GetStripeSize(source.Size, index)))
		}
	})
}

// finishCopy continues with the other blobs after a readErr, but not after a failure of the target.
func (r *Relocation) finishCopy(source gc.RelocatedBlob, upload *staging.Upload, readErr error) {
	upload.Finish(func(err error) {
		r.events.Run(func() {
			content := history.Content{Size: source.Size, Staged: upload.GetBlobs()}
			change := history.Change{Kind: history.ChangeRelocateBlob, Source: source.Path, Blob: source.ID, Content: content}
			if r.err, r.copies = cmp.Or(r.err, err), append(r.copies, content.Staged...); err == nil {
				r.changes = append(r.changes, change)
			} else if readErr == nil {
				r.Blobs = nil
			}
			r.runningCount--
			r.startCopies()
		})
	})
}

func (r *Relocation) checkHolders(attempt int) {
	copies := make([]history.Blob, len(r.changes))
	for index := range r.changes {
		copies[index] = r.changes[index].Content.Staged[0]
	}
	gc.CountHolders(r.Environment, r.Owner, copies, func(holderCounts []int) {
		var complete []history.Change
		for index, holderCount := range holderCounts {
			if holderCount == cluster.MemberCount {
				complete = append(complete, r.changes[index])
			}
		}
		switch {
		case len(complete) < len(r.changes) && attempt < maxHolderChecks:
			r.Environment.Clock.AfterFunc(holderCheckInterval, func() { r.checkHolders(attempt + 1) })
		case len(complete) == 0:
			r.endRelocation(0, false, cmp.Or(r.err, errCopyIncomplete))
		default:
			r.commitChanges(complete)
		}
	})
}

func (r *Relocation) commitChanges(changes []history.Change) {
	write := router.Write{Allocation: r.Owner}
	write.Submission.Operation = history.Operation{Author: gc.Author, Changes: slices.Clip(changes)}
	r.Stager.Commit(r.Router, write, func(result history.Result, err error) {
		if err == nil && result.Status != history.StatusOK {
			err = staging.StatusError(result.Status)
		}
		r.endRelocation(result.Version, err == nil && len(changes) == len(r.copies), err)
	})
}

// endRelocation frees the copies that are not published: an abort those that are only staged, and the seal those that are stored.
// Both spare the wait for a timeout, and neither affects a published one.
func (r *Relocation) endRelocation(version uint64, isComplete bool, err error) {
	abort := router.Write{Allocation: r.Target}
	operation := &abort.Submission.Operation
	for _, blob := range r.copies {
		r.Stager.ForgetBlob(r.Target, blob.ID)
		operation.Changes = append(operation.Changes, history.Change{Kind: history.ChangeAbortBlob, Blob: blob.ID})
	}
	sealRange := func(history.Result, error) {
		if r.reservation == nil {
			r.done(version, err)
		} else {
			r.reservation.SealRange(r.Router, func(error) { r.done(version, err) })
		}
	}
	if isComplete || len(r.copies) == 0 {
		sealRange(history.Result{}, nil)
	} else {
		r.Router.Commit(abort, sealRange)
	}
}

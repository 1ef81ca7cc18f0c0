package staging

import (
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Reservation is a range of blob IDs that an owner has committed for one of its data allocations. It is safe for concurrent use.
type Reservation struct {
	owner, location cluster.AllocationID
	counters        history.BlobRange
	ids             *cluster.IDSource
	usedCount       atomic.Uint64
}

func makeWrite(allocation cluster.AllocationID, change history.Change) (write router.Write) {
	write.Allocation, write.Submission.Operation.Changes = allocation, []history.Change{change}
	return write
}

func getResultError(result history.Result, err error) error {
	if err == nil && result.Status != history.StatusOK {
		return StatusError(result.Status)
	}
	return err
}

// ReserveRange commits a reservation of blobCount IDs. The owner's members seal it in time, unless the caller does.
func (s *Stager) ReserveRange(r Router, owner, location cluster.AllocationID, blobCount uint32, done func(*Reservation, error)) {
	s.commitReservation(r, history.ChangeReserveRange, owner, location, blobCount, done)
}

// ReserveCopies is ReserveRange for a relocation.
func (s *Stager) ReserveCopies(r Router, owner, location cluster.AllocationID, blobCount uint32, done func(*Reservation, error)) {
	s.commitReservation(r, history.ChangeReserveCopies, owner, location, blobCount, done)
}

func (s *Stager) commitReservation(
	r Router, kind history.ChangeKind, owner, location cluster.AllocationID, blobCount uint32, done func(*Reservation, error),
) {
	counters := history.DrawBlobRange(s.env.IDs.DrawRangeStart(), blobCount)
	reservation := &Reservation{owner: owner, location: location, counters: counters, ids: s.env.IDs}
	reservation.commitChange(r, kind, func(err error) {
		if err != nil {
			reservation = nil
		}
		done(reservation, err)
	})
}

// SealRange frees the blobs of the range that no committed write names. A write that names one afterwards fails.
func (v *Reservation) SealRange(r Router, done func(error)) {
	v.commitChange(r, history.ChangeSealRange, done)
}

func (v *Reservation) commitChange(r Router, kind history.ChangeKind, done func(error)) {
	change := history.Change{Kind: kind, Spread: &history.SpreadChange{Peer: v.location, Range: v.counters}}
	r.Commit(makeWrite(v.owner, change), func(result history.Result, err error) { done(getResultError(result, err)) })
}

// PlaceBlob is a Placement. It declines once all IDs are used.
func (v *Reservation) PlaceBlob() (history.Blob, bool) {
	index := v.usedCount.Add(1) - 1
	id := v.ids.NewBlobID()
	id.Origin = v.counters.First + index
	return history.Blob{ID: id, Location: v.location}, index < uint64(v.counters.Count)
}

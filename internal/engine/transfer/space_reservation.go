package transfer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A large upload reserves its declared size, so that those which fit succeed, instead of all filling the members together.
const (
	minReservedSize = 32 << 20
	// The attempts outlast a split of the members between two uploads, and the checkpoint that counts recent deletions.
	maxReservationAttempts = 10
	maxReservationDelay    = 300 * time.Millisecond
	// A member that has not answered after reservationTimeout, or stragglerTimeout after a write quorum, counts as granting.
	reservationTimeout = time.Second
	stragglerTimeout   = 50 * time.Millisecond
)

// reservation follows an upload from blob to blob.
type reservation struct {
	stager *staging.Stager
	// declaredSize is 0 if it is unknown. maxSize is one blob if further ones may go to other groups.
	declaredSize, maxSize int64
	// held is nil before the first request.
	held *wire.ReserveSpace
}

// moveToBlob takes the first stripe of a blob, which starts at offset in the body. Only the body's first can be refused.
func (r *reservation) moveToBlob(ctx context.Context, stripe *staging.Stripe, offset int64) error {
	if r.declaredSize < minReservedSize {
		return nil
	}
	byteCount := uint64(min(r.declaredSize-offset, r.maxSize)) / cluster.DataCount
	request := &wire.ReserveSpace{Allocation: stripe.GetAllocation(), Blob: stripe.Blob, ByteCount: byteCount}
	if r.held == nil {
		r.held = request
		return r.acquireSpace(ctx)
	}
	if request.Previous = r.held.Blob; request.Allocation != r.held.Allocation {
		r.releaseSpace()
	}
	r.held = request
	r.stager.ReserveSpace(request, func(wire.Status) {})
	return nil
}

// acquireSpace repeats an attempt that any member has refused for another upload, because quorums could grant more than fits.
func (r *reservation) acquireSpace(ctx context.Context) error {
	const toleratedCount = cluster.MemberCount - cluster.WriteQuorum
	for attempt := 1; ; attempt++ {
		counts := r.countReplies()
		refusalCount := counts[wire.StatusNoSpace] + counts[wire.StatusBacklogged]
		switch isLast := attempt == maxReservationAttempts; {
		case refusalCount <= toleratedCount && (counts[wire.StatusBacklogged] == 0 || isLast):
			return nil
		case isLast:
			return fmt.Errorf("%w: %d of %d members lack the space for %d bytes beside the running uploads",
				wire.ErrNoSpace, refusalCount, cluster.MemberCount, r.declaredSize)
		}
		r.releaseSpace()
		if !wait.Sleep(ctx, rand.N(maxReservationDelay)) {
			return ctx.Err()
		}
	}
}

func (r *reservation) countReplies() map[wire.Status]int {
	counts, replies := map[wire.Status]int{}, make(chan wire.Status, cluster.MemberCount)
	timeout := time.After(reservationTimeout)
	for index := range r.stager.ReserveSpace(r.held, func(status wire.Status) { replies <- status }) {
		if index == cluster.WriteQuorum {
			timeout = time.After(stragglerTimeout)
		}
		select {
		case status := <-replies:
			counts[status]++
		case <-timeout:
			return counts
		}
	}
	return counts
}

func (r *reservation) releaseSpace() {
	if r.held != nil {
		r.stager.ReserveSpace(&wire.ReserveSpace{Allocation: r.held.Allocation, Previous: r.held.Blob}, func(wire.Status) {})
	}
}

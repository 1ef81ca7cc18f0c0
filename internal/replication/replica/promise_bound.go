package replica

import (
	"bytes"
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// Each refused save prepares a new ballot, and storing all those promises would use up the space that deletions need.
// So a full member stores an upper bound. That becomes its promise when the replica is loaded again, as after a Prepare.
const (
	// promiseBoundMargin covers the ballots of one hour, because their counters follow the wall clock in microseconds.
	promiseBoundMargin = uint64(time.Hour / time.Microsecond)
	// maxBoundedCounter keeps each bound far below wire.GetMaxCounter, so that a higher ballot always exists.
	maxBoundedCounter = 1 << 60
)

// appendHeader adds the header to t, unless the member is full and t would change nothing.
func (r *Replica) appendHeader(t *transaction) {
	promised := r.header.Promised
	mayOmit := len(t.mutations) == 0 && r.store.GetSpaceLevel() == kv.SpaceExhausted
	if mayOmit && r.promiseBound.IsBelow(promised) && promised.Counter < maxBoundedCounter {
		r.promiseBound = promised
		r.promiseBound.Counter += promiseBoundMargin
	}
	if promised.IsBelow(r.promiseBound) {
		r.header.Promised = r.promiseBound
	}
	encoded := codec.Encode(&r.header)
	r.header.Promised = promised
	if !mayOmit || !bytes.Equal(encoded, r.store.Get(r.headerKey)) {
		t.setKey(r.headerKey, encoded)
	}
}

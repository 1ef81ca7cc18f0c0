package node

import (
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// holdPeriod is how long a member names a silent holder. It is below the time in which origins
// bypass a home, so the writes of one that hangs do not wait for it. No safety rule depends on it.
const holdPeriod = 30 * time.Millisecond

// ballotHolder is the home whose ballot a member has promised. It is kept only in memory, and
// home is guarded by the lock of its cacheEntry. A member without this knowledge delays no contender.
type ballotHolder struct {
	home wire.Home
	// heardAt is an elapsed time.
	heardAt atomic.Int64
	// unansweredCount requests of the holder wait for this member's disk, so its silence is not its own.
	unansweredCount atomic.Int32
}

func (h *ballotHolder) isActive(now time.Duration) bool {
	return h.unansweredCount.Load() > 0 || now-time.Duration(h.heardAt.Load()) < holdPeriod
}

// shouldRefuse reports whether the member names the holder to the sender of request, instead of promising.
func (h *ballotHolder) shouldRefuse(request *wire.Prepare, now time.Duration) bool {
	isOtherHome := !h.home.IsZero() && h.home != request.Home && h.home != request.Displaced
	return request.YieldsToHolder && isOtherHome && h.isActive(now)
}

// recordPromise does not extend an active hold. Otherwise two homes that each have five promises could keep them forever.
func (h *ballotHolder) recordPromise(home wire.Home, now time.Duration) {
	if home != h.home || !h.isActive(now) {
		h.home = home
		h.heardAt.Store(int64(now))
	}
}

// beginAccept holds the ballot until holdPeriod after endAccept.
func (h *ballotHolder) beginAccept(home wire.Home) {
	h.home = home
	h.unansweredCount.Add(1)
}

func (h *ballotHolder) endAccept(now time.Duration) {
	h.heardAt.Store(int64(now))
	h.unansweredCount.Add(-1)
}

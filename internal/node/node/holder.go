package node

import (
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// holdPeriod is how long a member names a silent holder. It is below the time in which origins
// bypass a home, so the writes of one that hangs do not wait for it. No safety rule depends on it.
const holdPeriod = 30 * time.Millisecond

// Homes whose rounds take longer than the hold preempt each other without end. So each
// takeover within contentionPeriod of the previous one doubles the hold, up to maxHoldDoublings times.
const (
	contentionPeriod = time.Second
	maxHoldDoublings = 4
)

// ballotHolder is the home whose ballot a member has promised. It is kept only in memory, and
// home is guarded by the lock of its cacheEntry. A member without this knowledge delays no contender.
type ballotHolder struct {
	home wire.Home
	// takeoverCount is the number of consecutive takeovers, of which the last was at takenOverAt. The same lock guards both.
	takeoverCount int
	takenOverAt   time.Duration
	// heardAt is an elapsed time.
	heardAt atomic.Int64
	// unansweredCount requests of the holder wait for this member's disk, so its silence is not its own.
	unansweredCount atomic.Int32
}

func (h *ballotHolder) isActive(now time.Duration) bool {
	return h.unansweredCount.Load() > 0 || now-time.Duration(h.heardAt.Load()) < h.getHoldPeriod(now)
}

// getHoldPeriod ignores the first two takeovers, which an ordinary failover causes too.
func (h *ballotHolder) getHoldPeriod(now time.Duration) time.Duration {
	if now-h.takenOverAt >= contentionPeriod {
		return holdPeriod
	}
	return holdPeriod << min(max(h.takeoverCount-2, 0), maxHoldDoublings)
}

func (h *ballotHolder) recordTakeover(now time.Duration) {
	if now-h.takenOverAt >= contentionPeriod {
		h.takeoverCount = 0
	}
	h.takeoverCount, h.takenOverAt = h.takeoverCount+1, now
}

// shouldRefuse reports whether the member names the holder to the sender of request, instead of promising.
func (h *ballotHolder) shouldRefuse(request *wire.Prepare, now time.Duration) bool {
	isOtherHome := !h.home.IsZero() && h.home != request.Home && h.home != request.Displaced
	return request.YieldsToHolder && isOtherHome && h.isActive(now)
}

// recordPromise does not extend an active hold. Otherwise two homes that each have five promises could keep them forever.
func (h *ballotHolder) recordPromise(home wire.Home, now time.Duration) {
	if home != h.home && !home.IsZero() && !h.home.IsZero() {
		h.recordTakeover(now)
	}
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

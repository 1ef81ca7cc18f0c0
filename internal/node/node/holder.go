package node

import (
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// holdPeriod is how long a member names a silent holder. It is below the time in which origins
// bypass a home, so the writes of one that hangs do not wait for it. No safety rule depends on it.
const holdPeriod = 30 * time.Millisecond

// busyHoldPeriod replaces holdPeriod in a busy allocation, for a contender whose origin has found no fault with the holder.
const busyHoldPeriod = 2 * time.Second

// A holder is within a round from its promise to its first Accept, and while its batches are tentative. It is silent then
// for as long as the slowest member of its quorum takes, and a single promise to a contender would cost it its ballot.
const (
	// maxRoundHold bounds the hold within a round, which is roundHoldFactor times the holder's longest recent silence there.
	maxRoundHold    = 2 * time.Second
	roundHoldFactor = 4
	// silenceHalfLife is the rate at which a long silence is forgotten.
	silenceHalfLife = time.Second
)

// Homes whose rounds take longer than the hold preempt each other without end. So each
// takeover within contentionPeriod of the previous one doubles the hold, up to maxHoldDoublings times.
const (
	contentionPeriod = time.Second
	maxHoldDoublings = 4
)

// ballotHolder is the home whose ballot a member has promised. It is kept only in memory, and the lock
// of its cacheEntry guards all but the atomic fields. A member without this knowledge delays no contender.
type ballotHolder struct {
	// displaced is the home that the holder's Prepare has displaced.
	home, displaced wire.Home
	// isChallenger means that the holder's Prepare lacked wire.Prepare.YieldsIfBusy.
	isChallenger bool
	// hasSentAccept is false from a promise until its first Accept.
	hasSentAccept bool
	// lacksLastBatch means that the member has refused the last Accept, so its tail does not show the round.
	lacksLastBatch bool
	// acceptedAt is the arrival of the last Accept of home, under any ballot since it became the holder, or 0.
	acceptedAt time.Duration
	// takeoverCount is the number of consecutive takeovers, of which the last was at takenOverAt.
	takeoverCount int
	takenOverAt   time.Duration
	// peakSilence is the longest recent silence of a holder within a round, as of peakAt.
	peakSilence, peakAt time.Duration
	writers             writerMeter
	tenure              tenure
	// heardAt is an elapsed time.
	heardAt atomic.Int64
	// unansweredCount requests of the holder wait for this member's disk, so its silence is not its own.
	unansweredCount atomic.Int32
}

func (h *ballotHolder) isActive(now time.Duration) bool {
	return h.unansweredCount.Load() > 0 || h.getSilence(now) < h.getHoldPeriod(now)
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
// Among homes that are still preparing, the highest in rank gets every promise. Otherwise each could hold four members against the others.
func (h *ballotHolder) shouldRefuse(request *wire.Prepare, hasTail bool, now time.Duration) bool {
	report := h.getReport(now)
	// The Go clients of a busy allocation are too many to compete for its ballot.
	if report.IsBusy && request.Home.IsZero() && (request.YieldsIfBusy || (request.YieldsToHolder && h.isHomeRecent(now))) {
		return true
	}
	outranks := h.isOutrankedBy(request, report.IsBusy)
	if report.IsBusy && h.tenure.isProtected(h.getSilence(now), now) && !h.home.IsZero() {
		// The holder may be the loser of split promises. It then prepares again, and the rank decides at every member.
		return request.YieldsToHolder && request.Home != h.home && (h.hasSentAccept || !outranks)
	}
	isOtherHome := !h.home.IsZero() && h.home != request.Home && h.home != request.Displaced
	roundHold := h.getRoundHold(request, now)
	isHeld := h.isActive(now) || (h.isInRound(hasTail) && h.getSilence(now) < roundHold)
	// A holder that only renews its ballot is no contender. If the members that have its Prepare treated it as one, both homes would lose.
	isEstablished := h.hasSentAccept || (h.acceptedAt != 0 && now-h.acceptedAt < roundHold)
	if request.YieldsIfBusy && isOtherHome && report.Home == h.home {
		return true
	}
	return request.YieldsToHolder && isOtherHome && isHeld && (isEstablished || !outranks)
}

// isOutrankedBy orders contenders. In a busy allocation, gateways come first, because the members already serve its reads.
// Next comes a contender whose origins have found a fault, so that a slow home does not regain the ballot from its successor.
func (h *ballotHolder) isOutrankedBy(request *wire.Prepare, isBusy bool) bool {
	isGateway, isChallenger := request.Home.Gateway != 0, !request.YieldsIfBusy
	switch {
	case request.Home == h.displaced, request.Home.IsZero():
		return false
	case isBusy && isGateway != (h.home.Gateway != 0):
		return isGateway
	case isBusy && isChallenger != h.isChallenger:
		return isChallenger
	default:
		return request.Home.Outranks(h.home)
	}
}

// isHomeRecent reports whether a home is at work, to which a Go client can forward, or which a member can displace for it.
func (h *ballotHolder) isHomeRecent(now time.Duration) bool {
	return !h.home.IsZero() && h.getSilence(now) < busyHoldPeriod
}

// getReport names only a home that has used its ballot recently.
func (h *ballotHolder) getReport(now time.Duration) (report wire.HomeReport) {
	if report.IsBusy = h.writers.isBusy(now); report.IsBusy && h.acceptedAt != 0 && now-h.acceptedAt < busyHoldPeriod {
		report.Home = h.home
	}
	return report
}

// recordContender counts a Prepare that arrives before the holder's first Accept, or during its silence in a busy allocation.
// Writers that preempt each other write nothing.
func (h *ballotHolder) recordContender(request *wire.Prepare, promised cluster.Ballot, now time.Duration) {
	isContended := (!h.hasSentAccept && h.isActive(now)) || (h.writers.isBusy(now) && !request.YieldsIfBusy)
	if isContended && request.YieldsToHolder && request.Ballot.Coordinator != promised.Coordinator {
		h.writers.recordChange(now)
	}
}

func (h *ballotHolder) isInRound(hasTail bool) bool {
	return hasTail || h.lacksLastBatch || !h.hasSentAccept
}

func (h *ballotHolder) getSilence(now time.Duration) time.Duration {
	return now - time.Duration(h.heardAt.Load())
}

func (h *ballotHolder) getPeakSilence(now time.Duration) time.Duration {
	return h.peakSilence >> uint(max(now-h.peakAt, 0)/silenceHalfLife)
}

// getRoundHold is short only for a contender that may be replacing a hung holder. That excludes
// the home which the holder has displaced, and a Go client that has not tried to forward.
func (h *ballotHolder) getRoundHold(request *wire.Prepare, now time.Duration) time.Duration {
	if request.Displaced.IsZero() && (request.Home.IsZero() || request.Home == h.displaced) {
		return maxRoundHold
	}
	return min(roundHoldFactor*h.getPeakSilence(now), maxRoundHold)
}

// recordPromise does not extend an active hold. Otherwise two homes that each have five promises could keep them forever.
func (h *ballotHolder) recordPromise(request *wire.Prepare, now time.Duration) {
	home := request.Home
	if h.outlastsBallot(home, now) {
		return
	}
	if home != h.home && !home.IsZero() && !h.home.IsZero() {
		h.recordTakeover(now)
		h.tenure.recordTakeover(now)
	}
	if home != h.home {
		h.acceptedAt = 0
	}
	h.hasSentAccept, h.displaced, h.isChallenger = false, request.Displaced, !request.YieldsIfBusy
	if home != h.home || home.IsZero() || !h.isActive(now) {
		h.home = home
		h.heardAt.Store(int64(now))
	}
}

// outlastsBallot reports whether the holder stays the home during a ballot of coordinator. A recovery must not start an election.
func (h *ballotHolder) outlastsBallot(coordinator wire.Home, now time.Duration) bool {
	return coordinator.IsZero() && h.writers.isBusy(now) && h.isHomeRecent(now)
}

// beginAccept holds the ballot until holdPeriod after endAccept.
func (h *ballotHolder) beginAccept(home wire.Home, hadTail, isStored bool, now time.Duration) {
	if home != h.home {
		if h.displaced = (wire.Home{}); !home.IsZero() && !h.home.IsZero() {
			h.tenure.recordTakeover(now)
		}
	} else if silence := h.getSilence(now); h.isInRound(hadTail) && h.unansweredCount.Load() == 0 && silence > h.getPeakSilence(now) {
		h.peakSilence, h.peakAt = min(silence, maxRoundHold), now
	}
	h.home, h.hasSentAccept, h.lacksLastBatch, h.acceptedAt = home, true, !isStored, now
	h.unansweredCount.Add(1)
}

func (h *ballotHolder) endAccept(now time.Duration) {
	h.heardAt.Store(int64(now))
	h.unansweredCount.Add(-1)
}

package coordinator

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// A member's lag is how much longer its fragment took than the median of the same stripe, as a multiple of that median.
// A full link, a distant client and an overload of all members delay the median too, and so make no member lag.
const (
	minJitter = 2 * time.Millisecond
	maxLag    = 16
	// From slowLag on, a whole stripe uses another member, which costs only a decoding.
	slowLag = 1
	// From slowRangeLag on, a range does too, which costs up to six fragments instead of one.
	slowRangeLag = 3
	// A slow member gets one extra request after it was passed over probeStripeCount times, and minProbeInterval has passed.
	probeStripeCount = 16
	minProbeInterval = 250 * time.Millisecond
	// lagLifetime ends the lag of a member that a mostly idle client has not probed.
	lagLifetime = time.Minute
)

// MemberLatencies remembers which nodes deliver fragments later than the other members of their stripes, as a slow disk
// or a lossy link does. The zero value is ready, nil remembers nothing, and it is safe for concurrent use.
type MemberLatencies struct {
	mutex   sync.Mutex
	members map[cluster.NodeID]memberLatency
	runs    []runSources
	// typicalLatency is the moving average of the stripes' medians, or 0 before the first.
	typicalLatency time.Duration
	readLatency    atomic.Int64
}

type memberLatency struct {
	// lag is a moving average.
	lag       float64
	sampledAt time.Duration
	// overdueCount is the number of requests that are late and have no reply yet.
	overdueCount int
	skippedCount int
	probedAt     time.Duration
}

// getLag returns 0 for a member that is not slow.
func (l *MemberLatencies) getLag(node cluster.NodeID, now time.Duration) float64 {
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.members[node].getLag(now)
}

func (m memberLatency) getLag(now time.Duration) float64 {
	switch {
	case m.overdueCount > 0:
		return maxLag
	case m.lag < slowLag || now-m.sampledAt > lagLifetime:
		return 0
	default:
		return m.lag
	}
}

func (l *MemberLatencies) findSlowSlots(group *cluster.Group, now time.Duration) (slow cluster.SlotSet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for slot := range cluster.AllSlots.All() {
		if l.members[group.Members[slot].Node].getLag(now) > 0 {
			slow.Add(slot)
		}
	}
	return slow
}

func (l *MemberLatencies) updateMember(node cluster.NodeID, update func(*memberLatency)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.members == nil {
		l.members = map[cluster.NodeID]memberLatency{}
	}
	member := l.members[node]
	update(&member)
	l.members[node] = member
}

// addSample adds jitter to the median, so that the usual variation of quick replies is no lag.
// It weighs the few samples of a slow member more, so that four timely probes end any lag.
func (l *MemberLatencies) addSample(node cluster.NodeID, latency, median, jitter, now time.Duration) {
	sample := min(float64(latency-median)/float64(median+max(jitter, minJitter)), maxLag)
	l.updateMember(node, func(member *memberLatency) {
		weight := 1.0 / 8
		if now-member.sampledAt > lagLifetime {
			member.lag = 0
		} else if member.lag >= slowLag {
			weight = 1.0 / 2
		}
		member.lag, member.sampledAt = member.lag+weight*(sample-member.lag), now
	})
}

func (l *MemberLatencies) addOverdueCount(node cluster.NodeID, change int) {
	l.updateMember(node, func(member *memberLatency) { member.overdueCount += change })
}

// recordSkip reports whether the slow member that a stripe has passed over is due for a probe.
func (l *MemberLatencies) recordSkip(node cluster.NodeID, now time.Duration) (isProbeDue bool) {
	l.updateMember(node, func(member *memberLatency) {
		member.skippedCount++
		isProbeDue = member.overdueCount == 0 && member.skippedCount >= probeStripeCount && now-member.probedAt >= minProbeInterval
		if isProbeDue {
			member.skippedCount, member.probedAt = 0, now
		}
	})
	return isProbeDue
}

func (l *MemberLatencies) addMedian(median time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.typicalLatency == 0 {
		l.typicalLatency = median
	}
	l.typicalLatency += (median - l.typicalLatency) / 4
}

// RecordReadLatency takes that of a quorum read. The least one stands in for the typical latency until a fragment has arrived.
func (l *MemberLatencies) RecordReadLatency(latency time.Duration) {
	if stored := l.readLatency.Load(); stored == 0 || int64(latency) < stored {
		l.readLatency.Store(int64(latency))
	}
}

func (l *MemberLatencies) getReadLatency() time.Duration {
	if l == nil {
		return 0
	}
	return time.Duration(l.readLatency.Load())
}

func (l *MemberLatencies) getTypicalLatency() time.Duration {
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.typicalLatency
}

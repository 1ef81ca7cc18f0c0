package coordinator

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// maxUnnoticedSuspension is by how much the wall clock may gain on the monotonic one before a groupClock's samples are discarded.
const maxUnnoticedSuspension = time.Second

// groupClock estimates the median of the members' wall clocks, so that a writer with a wrong clock sets no wrong time.
// Offsets are Unix nanoseconds minus Clock.GetElapsed, which makes them independent of steps of the local wall clock.
type groupClock struct {
	sampled cluster.SlotSet
	// A member read its clock between the request and the reply, which bounds its offset on both sides.
	minOffsets, maxOffsets [cluster.MemberCount]int64
	// localOffset is that of the local wall clock at the last batch.
	localOffset int64
}

// addSample ignores a memberTime of 0, which is that of a refusal.
func (g *groupClock) addSample(slot cluster.Slot, memberTime int64, sentAt, receivedAt time.Duration) {
	if memberTime != 0 {
		g.sampled.Add(slot)
		g.minOffsets[slot], g.maxOffsets[slot] = memberTime-int64(receivedAt), memberTime-int64(sentAt)
	}
}

// chooseBatchTime returns localTime if the members' replies are consistent with it. Otherwise it returns
// the earliest time that they allow, because a time in the future would be that of the following writes too.
func (g *groupClock) chooseBatchTime(clock wire.Clock) (unixNanoseconds int64, isVerified bool) {
	// A delay between the readings of the two clocks must not make a correct wall clock look wrong.
	before, localTime, now := clock.GetElapsed(), clock.GetWallTime(), clock.GetElapsed()
	g.localOffset = localTime.UnixNano() - int64(now)
	if g.sampled.Count() < cluster.DataCount {
		return localTime.UnixNano(), false
	}
	minOffset, maxOffset := g.computeMedian(&g.minOffsets), g.computeMedian(&g.maxOffsets)
	if minOffset <= g.localOffset+int64(now-before) && g.localOffset <= maxOffset {
		return localTime.UnixNano(), true
	}
	return minOffset + int64(now), true
}

func (g *groupClock) computeMedian(offsets *[cluster.MemberCount]int64) int64 {
	sorted := g.sortOffsets(offsets)
	return sorted[(len(sorted)-1)/2]
}

func (g *groupClock) sortOffsets(offsets *[cluster.MemberCount]int64) []int64 {
	sorted := make([]int64, 0, cluster.MemberCount)
	for slot := range g.sampled.All() {
		sorted = append(sorted, offsets[slot])
	}
	slices.Sort(sorted)
	return sorted
}

// mayHaveBeenSuspended reports whether the monotonic clock may have stood still since the last batch, as on a sleeping laptop.
// Only new samples can tell that from a step of the wall clock.
func (g *groupClock) mayHaveBeenSuspended(localTime time.Time, now time.Duration) bool {
	return g.sampled != 0 && localTime.UnixNano()-int64(now)-g.localOffset > int64(maxUnnoticedSuspension)
}

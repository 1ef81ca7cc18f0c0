package coordinator

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A stripe asks further members for two reasons: one fragment is late against the others, or no request makes progress.
// A fixed delay would mistake the client's own full link, or busy disks, for either: journal/fragment-hedges.md.
const (
	// minComparedCount fragments give a median.
	minComparedCount = cluster.DataCount / 2
	// A fragment is late after lateFactor times the median, plus at least minLateMargin.
	lateFactor    = 3
	minLateMargin = 10 * time.Millisecond
	// firstStallDelay applies to a whole stripe before the process knows a typical latency. It outlasts a distant dial and slow start.
	firstStallDelay = time.Second
	// firstRoundCount quorum reads take as long as the first range of a process, with its dial and slow start.
	firstRoundCount = 8
	// maxStallDelay leaves the further members half of stallTimeout.
	maxStallDelay = stallTimeout / 2
)

// getMedianLatency returns that of the fragments that have arrived, and their number.
func (f *stripeFetch) getMedianLatency() (median time.Duration, count int) {
	latencies := make([]time.Duration, 0, cluster.MemberCount)
	for _, source := range f.sources {
		if source.hasDelivered {
			latencies = append(latencies, source.latency)
		}
	}
	if len(latencies) == 0 {
		return 0, 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], len(latencies)
}

func (f *stripeFetch) getLateLatency(median time.Duration) time.Duration {
	return lateFactor*median + max(f.env.Transport.GetHedgeDelay(), minLateMargin, f.env.GetGroupLoad(f.group).GetAllowance())
}

// replaceLateSources stops counting on each late source, and sets lateTimer for the next one.
func (f *stripeFetch) replaceLateSources(now time.Duration) {
	median, count := f.getMedianLatency()
	if count < minComparedCount {
		return
	}
	lateLatency := f.getLateLatency(median)
	var nextLateAt time.Duration
	for _, source := range f.sources {
		if !f.isAwaited(source) {
			continue
		}
		lateAt := source.askedAt + lateLatency
		if now >= lateAt && f.env.Transport.GetProgressTime(source.Node, source.sentAt) > source.askedAt {
			// TCP shares a full link unevenly, and a reply that is arriving cannot be recalled.
			lateAt += lateLatency
		}
		if now >= lateAt {
			source.isExtra = true
		} else if nextLateAt == 0 || lateAt < nextLateAt {
			nextLateAt = lateAt
		}
	}
	switch {
	case nextLateAt == 0:
	case f.lateTimer == nil:
		f.lateTimer = f.env.Clock.AfterFunc(nextLateAt-now, func() {
			f.mutex.Lock()
			f.endEvent()
		})
	default:
		f.lateTimer.Reset(nextLateAt - now)
	}
}

// hedgeIfStalled covers the stripes with too few fragments to compare: ranges, and those with several hung members.
func (f *stripeFetch) hedgeIfStalled(now time.Duration) {
	allowance := f.env.GetGroupLoad(f.group).GetAllowance()
	if f.request.Class == wire.ClassForeground {
		if now-f.startedAt >= min(allowance, maxStallDelay) {
			f.extraCount += hedgeCount
		}
		return
	}
	delay, progressAt := f.interval+allowance, max(f.startedAt, f.arrivedAt)
	if typical := f.request.Latencies.getTypicalLatency(); typical > 0 {
		delay = max(delay, lateFactor*typical)
	} else if f.request.Needed == 0 && f.present == 0 {
		delay = max(delay, firstStallDelay)
	} else {
		delay = max(delay, firstRoundCount*f.request.Latencies.getReadLatency())
	}
	for _, source := range f.sources {
		if !f.isAwaited(source) {
			continue
		}
		if f.env.Transport.GetHealth(source.Node) >= wire.HealthSilent {
			source.isExtra = true
		} else if transferredAt := f.env.Transport.GetProgressTime(source.Node, f.firstSentAt); transferredAt > f.startedAt {
			// The transport reports the progress of a reply only at intervals.
			progressAt = max(progressAt, transferredAt+bulkHedgeDelay)
		}
	}
	if now-progressAt >= min(delay, maxStallDelay) {
		f.extraCount += hedgeCount
	}
}

// probeSlowSources adds a request to a slow member with a data shard from time to time. The stripe does not wait for it.
func (f *stripeFetch) probeSlowSources(now time.Duration) {
	latencies := f.request.Latencies
	for _, source := range f.sources[:min(len(f.sources), cluster.DataCount)] {
		if !source.wasSent && (f.request.Needed == 0 || f.request.Needed.Has(source.Slot)) && latencies.getLag(source.Node, now) > 0 &&
			latencies.recordSkip(source.Node, now) {
			f.askSource(source, wire.DiskRun{})
			source.isExtra = true
			f.markOverdue(source)
		}
	}
}

func (f *stripeFetch) markOverdue(source *fragmentSource) {
	if !source.isOverdue {
		source.isOverdue = true
		f.request.Latencies.addOverdueCount(source.Node, 1)
	}
}

// recordLatencies follows the stripe's success. The sources that are still pending get their sample with their reply.
func (f *stripeFetch) recordLatencies(now time.Duration) {
	latencies := f.request.Latencies
	median, count := f.getMedianLatency()
	if latencies == nil || count == 0 {
		return
	}
	defer latencies.addMedian(median)
	if count < minComparedCount {
		// A range has no median. The typical latency is too uncertain to make a member slow, but may end that.
		for _, source := range f.sources {
			if source.hasDelivered && latencies.getLag(source.Node, now) > 0 {
				f.addSample(source, latencies.getTypicalLatency(), now)
			}
		}
		return
	}
	f.median, f.hasMedian = median, true
	latencies.swapRunSources(&f.request, f.present, now)
	for _, source := range f.sources {
		if source.hasDelivered {
			f.addSample(source, median, now)
		} else if source.isPending && now-source.askedAt >= f.getLateLatency(median) {
			f.markOverdue(source)
		}
	}
}

// addSample takes a quarter of the hedge delay as the jitter, which is half the 95th percentile of a quorum read's replies.
func (f *stripeFetch) addSample(source *fragmentSource, median, now time.Duration) {
	f.request.Latencies.addSample(source.Node, source.latency, median, f.env.Transport.GetHedgeDelay()/4, now)
}

// recordReply follows each reply of source. A quick failure says nothing about its speed.
func (f *stripeFetch) recordReply(source *fragmentSource, isDelivered bool, now time.Duration) {
	source.hasDelivered, source.latency = isDelivered, now-source.askedAt
	if f.hasMedian && (isDelivered || source.latency >= f.getLateLatency(f.median)) {
		f.addSample(source, f.median, now)
	}
	if source.isOverdue {
		source.isOverdue = false
		f.request.Latencies.addOverdueCount(source.Node, -1)
	}
}

// Package latency counts durations in fixed buckets, for Prometheus and for the dashboard.
package latency

import (
	"slices"
	"sync/atomic"
	"time"
)

// Bounds has the inclusive upper bound of each bucket but the last: 1, 1.5, 2, 3, 5 and 7 times each power of ten, from 100 µs to 10 s.
var Bounds = makeBounds()

const (
	boundCount  = 31
	bucketCount = boundCount + 1
)

func makeBounds() (bounds [boundCount]time.Duration) {
	factors, unit := [...]int{10, 15, 20, 30, 50, 70}, 10*time.Microsecond
	for index := range bounds {
		if index > 0 && index%len(factors) == 0 {
			unit *= 10
		}
		bounds[index] = time.Duration(factors[index%len(factors)]) * unit
	}
	return bounds
}

// Histogram is safe for concurrent use. The zero value is empty.
type Histogram struct {
	counts [bucketCount]atomic.Uint64
	sum    atomic.Int64
}

// Counts has the number of observations in each bucket.
type Counts [bucketCount]uint64

// AddDuration costs a binary search and two atomic additions.
func (h *Histogram) AddDuration(duration time.Duration) {
	index, _ := slices.BinarySearch(Bounds[:], duration)
	h.counts[index].Add(1)
	h.sum.Add(int64(duration))
}

// GetCounts returns the totals since the start of the process.
func (h *Histogram) GetCounts() (counts Counts) {
	for index := range counts {
		counts[index] = h.counts[index].Load()
	}
	return counts
}

// GetSum returns the sum of all durations.
func (h *Histogram) GetSum() time.Duration { return time.Duration(h.sum.Load()) }

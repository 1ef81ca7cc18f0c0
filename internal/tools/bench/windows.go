package bench

import "time"

// MergeLatencies returns those of operation in the windows that start within [start, end).
func (r *Report) MergeLatencies(operation string, start, end time.Duration) *Histogram {
	merged := new(Histogram)
	for _, window := range r.Windows {
		if statistics := window.Operations[operation]; statistics != nil && window.StartSeconds >= start.Seconds() &&
			window.StartSeconds < end.Seconds() {
			merged.mergeHistogram(&statistics.Latency)
		}
	}
	return merged
}

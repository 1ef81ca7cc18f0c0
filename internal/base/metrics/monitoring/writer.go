package monitoring

import (
	"maps"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/picoleta/ostraka/internal/base/metrics/latency"
)

// Writer takes the samples of one scrape. It prefixes each name with "ostraka_".
type Writer struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

// WithLabel returns a Writer that adds a label to its samples.
func (w Writer) WithLabel(name, value string) Writer {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, w.labels)
	return Writer{w.output, labels}
}

func (w Writer) describeMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("ostraka_"+name, help, nil, w.labels)
}

// WriteGauge writes a value that can fall.
func (w Writer) WriteGauge(name, help string, value float64) {
	w.output <- prometheus.MustNewConstMetric(w.describeMetric(name, help), prometheus.GaugeValue, value)
}

// WriteFlag writes a gauge that is 0 or 1.
func (w Writer) WriteFlag(name, help string, isSet bool) {
	var value float64
	if isSet {
		value = 1
	}
	w.WriteGauge(name, help, value)
}

// WriteCounter writes a total since the start of the process.
func (w Writer) WriteCounter(name, help string, count uint64) {
	w.output <- prometheus.MustNewConstMetric(w.describeMetric(name, help), prometheus.CounterValue, float64(count))
}

// WriteDurationCounter writes a total time, in seconds.
func (w Writer) WriteDurationCounter(name, help string, total time.Duration) {
	w.output <- prometheus.MustNewConstMetric(w.describeMetric(name, help), prometheus.CounterValue, total.Seconds())
}

// WriteHistogram writes histogram in seconds.
func (w Writer) WriteHistogram(name, help string, histogram *latency.Histogram) {
	var total uint64
	buckets := map[float64]uint64{}
	for index, count := range histogram.GetCounts() {
		total += count
		if index < len(latency.Bounds) {
			buckets[latency.Bounds[index].Seconds()] = total
		}
	}
	w.output <- prometheus.MustNewConstHistogram(w.describeMetric(name, help), total, histogram.GetSum().Seconds(), buckets)
}

package server

import (
	"math"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// requestCounts is indexed by wire.Kind.
type requestCounts [math.MaxUint8 + 1]atomic.Uint64

func (c *requestCounts) writeMetrics(w monitoring.Writer) {
	for _, kind := range wire.ListKinds() {
		w.WithLabel("kind", wire.GetMessage(kind).Name).WriteCounter("node_requests_total", "Requests received, by kind.", c[kind].Load())
	}
}

// IsReady implements monitoring.Source.
func (s *server) IsReady() bool { return s.node.IsReady() }

// WriteMetrics implements monitoring.Source.
func (s *server) WriteMetrics(w monitoring.Writer) {
	s.requestCounts.writeMetrics(w)
	w.WriteHistogram("node_write_duration_seconds", "Time from the start of a write request until it is durable.", &s.writeLatency)
	w.WriteGauge("node_queue_delay_seconds", "Mean time from the arrival of a request to the end of its handler, or 0 with few clients.",
		s.rpcServer.GetQueueDelay().Seconds())
	s.gate.run(func() {
		usage, backlog := s.disk.store.GetUsage(), s.node.GetRepairer().GetBacklog()
		w.WriteGauge("node_capacity_bytes", "Size of the filesystem, or --capacity if that is lower.", float64(usage.Capacity))
		w.WriteGauge("node_used_bytes", "Size of the log segments and the index.", float64(usage.Used))
		w.WriteGauge("node_available_bytes", "Bytes that the store can still write.", float64(usage.Available))
		writeDiskTimes(w, s.disk.store.GetDiskTimes())
		w.WriteGauge("node_lagging_allocations", "Allocations in which this node knows that it is behind.", float64(backlog.LaggingCount))
		w.WriteGauge("node_joining_allocations", "Allocations on which this node may not vote yet.", float64(backlog.JoiningCount))
		w.WriteGauge("node_missing_fragments", "Fragments that this node must rebuild.", float64(backlog.MissingFragmentCount))
		w.WriteGauge("node_repair_items_per_second", "Recent rate of finished catch-ups, admissions and fragments.", backlog.ItemRate)
		w.WriteGauge("node_repair_throttle_ratio", "Share of one core that repair may use, or 0 without a limit.", backlog.Share)
		w.WriteGauge("node_unrebuildable_files", "Files with fewer than 6 intact fragments, up to 100.",
			float64(len(s.node.GetRepairer().GetUnrebuildableFiles())))
	})
}

// writeDiskTimes takes the result of storage.Store.GetDiskTimes.
func writeDiskTimes(w monitoring.Writer, devices []kv.DiskTimes) {
	for index, times := range devices {
		for priority, usedTime := range times {
			w.WithLabel("device", []string{"main", "bulk"}[index]).WithLabel("priority", kv.Priority(priority).String()).
				WriteDurationCounter("node_disk_seconds_total", "Time that a device has spent on fragments, by priority.", usedTime)
		}
	}
}

//go:build linux

package mount

import (
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/metrics/latency"
	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
)

type metrics struct {
	lookupLatency, saveLatency                 latency.Histogram
	conflictCount, failedSaveCount, errorCount atomic.Uint64
	lostLockCount, readBytes, writtenBytes     atomic.Uint64
}

func recordDuration(histogram *latency.Histogram, startedAt time.Time) {
	histogram.AddDuration(time.Since(startedAt))
}

func (*fileSystem) IsReady() bool { return true }

func (f *fileSystem) WriteMetrics(w monitoring.Writer) {
	m := &f.metrics
	w.WriteHistogram("mount_lookup_duration_seconds", "Time of the quorum read of a lookup, as for an open or a stat.", &m.lookupLatency)
	w.WriteHistogram("mount_save_duration_seconds", "Time from a close or an fsync to its result.", &m.saveLatency)
	w.WriteCounter("mount_conflicts_total", "Saves, renames and deletions that were refused as conflicts.", m.conflictCount.Load())
	w.WriteCounter("mount_failed_saves_total", "Saves that failed for another cause.", m.failedSaveCount.Load())
	w.WriteCounter("mount_errors_total", "Requests that the cluster or the cache disk failed.", m.errorCount.Load()+f.views.ErrorCount.Load())
	w.WriteCounter("mount_lost_locks_total", "Locks of this mount that another owner has broken.", m.lostLockCount.Load())
	w.WriteCounter("mount_read_bytes_total", "Bytes that the kernel has read.", m.readBytes.Load()+f.views.ReadBytes.Load())
	w.WriteCounter("mount_written_bytes_total", "Bytes that the kernel has written.", m.writtenBytes.Load())
	w.WriteCounter("mount_pinned_requests_total", "Requests of the kernel for pinned views.", f.views.RequestCount.Load())
	w.WriteCounter("mount_pinned_reads_total", "Quorum reads of pinned views.", f.caches.ReadCount.Load())
	w.WriteGauge("mount_cache_memory_bytes", "Stored content in memory.", float64(f.cache.GetMemorySize()))
	w.WriteGauge("mount_unsaved_memory_bytes", "Unsaved content in memory.", float64(f.spool.GetMemorySize()))
	var openCount, nodeCount int
	f.runLocked(func() { openCount, nodeCount = len(f.fileHandles), f.tree.GetNodeCount() })
	w.WriteGauge("mount_cached_names", "Files and directories that the kernel knows.", float64(nodeCount))
	w.WriteGauge("mount_open_files", "Open files.", float64(openCount))
}

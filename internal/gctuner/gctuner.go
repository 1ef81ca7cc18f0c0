// Package gctuner gives a busy process room to allocate between garbage collections, and takes it back when the
// process is idle.
//
// With GOGC=100, a server whose live heap is 20 MiB and which allocates 500 MiB/s collects 25 times a second. A high
// GOGC would multiply a large live heap too, and a fixed floor would be paid by each of 600 idle nodes.
package gctuner

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	defaultPercent = 100
	// targetInterval is the time between collections that the headroom should cover.
	targetInterval = time.Second
	// minHeapSize is the heap goal below which the runtime does not go at defaultPercent. It scales with the percentage.
	minHeapSize = 4 << 20
	// idleTimeout is the time without a collection after which the headroom returns to the operating system.
	idleTimeout = 5 * time.Second
)

type tuner struct {
	maxHeadroom uint64

	mutex sync.Mutex
	// samples are the live heap and the total of all allocations, in bytes.
	samples        [2]metrics.Sample
	allocatedBytes uint64
	sampledAt      time.Time
	idleTimer      *time.Timer
}

// Start adjusts the collector after each cycle, for the rest of the process's life, unless the variable GOGC is set.
// The heap may then grow by up to maxHeadroom bytes, or by the live heap if that is more.
func Start(maxHeadroom uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	t := &tuner{maxHeadroom: maxHeadroom, sampledAt: time.Now()}
	t.samples[0].Name, t.samples[1].Name = "/gc/heap/live:bytes", "/gc/heap/allocs:bytes"
	t.idleTimer = time.AfterFunc(idleTimeout, releaseHeadroom)
	t.watchNextCycle()
}

func (t *tuner) watchNextCycle() {
	// The object has a pointer, so that the runtime does not pack it with longer-lived ones.
	runtime.AddCleanup(new(*byte), (*tuner).handleCycle, t)
}

func (t *tuner) handleCycle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	metrics.Read(t.samples[:])
	now, allocatedBytes := time.Now(), t.samples[1].Value.Uint64()
	bytesPerSecond := float64(allocatedBytes-t.allocatedBytes) / now.Sub(t.sampledAt).Seconds()
	t.allocatedBytes, t.sampledAt = allocatedBytes, now

	percent := computePercent(t.samples[0].Value.Uint64(), bytesPerSecond, t.maxHeadroom)
	debug.SetGCPercent(percent)
	if percent > defaultPercent {
		t.idleTimer.Reset(idleTimeout)
	}
	t.watchNextCycle()
}

// computePercent returns the GOGC at which an allocation rate of bytesPerSecond causes a collection each targetInterval.
func computePercent(liveBytes uint64, bytesPerSecond float64, maxHeadroom uint64) int {
	headroom := min(bytesPerSecond*targetInterval.Seconds(), float64(maxHeadroom))
	return max(defaultPercent, int(100*headroom/float64(max(liveBytes, minHeapSize))))
}

// releaseHeadroom runs a collection, after which handleCycle sees the lower rate.
func releaseHeadroom() {
	debug.SetGCPercent(defaultPercent)
	debug.FreeOSMemory()
}

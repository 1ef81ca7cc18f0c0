// Package gctuner gives a busy process room to allocate between garbage collections, and takes it back when the
// process is idle.
//
// With GOGC=100, a server whose live heap is 20 MiB and which allocates 500 MiB/s collects 25 times a second. A high
// GOGC would multiply a large live heap too, and a fixed floor would be paid by each of 600 idle nodes.
package gctuner

import (
	"math/rand/v2"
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
	// minIdleTimeout is the least time without a collection after which the headroom is reconsidered.
	minIdleTimeout = 5 * time.Second
	// A process that allocates less than idleBytesPerSecond returns its free memory to the operating system.
	// A busier one would pay a page fault for each page again.
	idleBytesPerSecond = 256 << 10
)

type tuner struct {
	maxHeadroom uint64
	// idleTimeout is random, so that the processes of one machine do not all release their memory together.
	idleTimeout time.Duration

	mutex sync.Mutex
	// samples are the live heap and the total of all allocations, in bytes.
	samples        [2]metrics.Sample
	allocatedBytes uint64
	sampledAt      time.Time
	percent        int
	idleTimer      *time.Timer
}

// Start adjusts the collector after each cycle, for the rest of the process's life, unless the variable GOGC is set.
// The heap may then grow by up to maxHeadroom bytes, or by the live heap if that is more.
func Start(maxHeadroom uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	t := &tuner{maxHeadroom: maxHeadroom, idleTimeout: minIdleTimeout + rand.N(minIdleTimeout), sampledAt: time.Now(), percent: defaultPercent}
	t.samples[0].Name, t.samples[1].Name = "/gc/heap/live:bytes", "/gc/heap/allocs:bytes"
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.idleTimer = time.AfterFunc(t.idleTimeout, t.handleIdleTimeout)
	t.watchNextCycle()
}

func (t *tuner) watchNextCycle() {
	// The object has a pointer, so that the runtime does not pack it with longer-lived ones.
	runtime.AddCleanup(new(*byte), (*tuner).handleCycle, t)
}

func (t *tuner) handleCycle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.adjustPercent()
	t.allocatedBytes, t.sampledAt = t.samples[1].Value.Uint64(), time.Now()
	if t.percent > defaultPercent {
		t.idleTimer.Reset(t.idleTimeout)
	}
	t.watchNextCycle()
}

// handleIdleTimeout judges the time since the previous timeout or cycle.
func (t *tuner) handleIdleTimeout() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.adjustPercent() < idleBytesPerSecond {
		// The sample stays, so that handleCycle also sees the low rate.
		debug.FreeOSMemory()
		return
	}
	t.allocatedBytes, t.sampledAt = t.samples[1].Value.Uint64(), time.Now()
	t.idleTimer.Reset(t.idleTimeout)
}

// adjustPercent follows the allocation rate since sampledAt, which it returns. It requires the mutex.
func (t *tuner) adjustPercent() (bytesPerSecond float64) {
	metrics.Read(t.samples[:])
	bytesPerSecond = float64(t.samples[1].Value.Uint64()-t.allocatedBytes) / time.Since(t.sampledAt).Seconds()
	// A change stops the world.
	if percent := computePercent(t.samples[0].Value.Uint64(), bytesPerSecond, t.maxHeadroom); percent != t.percent {
		t.percent = percent
		debug.SetGCPercent(percent)
	}
	return bytesPerSecond
}

// computePercent returns the GOGC at which an allocation rate of bytesPerSecond causes a collection each targetInterval.
func computePercent(liveBytes uint64, bytesPerSecond float64, maxHeadroom uint64) int {
	headroom := min(bytesPerSecond*targetInterval.Seconds(), float64(maxHeadroom))
	return max(defaultPercent, int(100*headroom/float64(max(liveBytes, minHeapSize))))
}

package api

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	// A gateway scans all entries again after minPrefetchMisses, plus one for
	// each entriesPerMiss of the last scan, so scans cost about as much as the misses did.
	minPrefetchMisses = 16
	entriesPerMiss    = 256
	// prefetchPageSize bounds the time for which a page holds up a controller's writes.
	prefetchPageSize = 2000
	// initialPrefetchTimeout bounds the delay of a gateway's start. Lookups work without the scan.
	initialPrefetchTimeout = 10 * time.Second
	minPrefetchInterval    = time.Second
)

// prefetchState belongs to a cache that loads every entry. With uneven traffic, rare names
// would otherwise put a controller's round trip into the tail latency for hours. The cache's mutex guards it.
type prefetchState struct {
	// remainingMisses counts down from missesPerScan to the next scan.
	remainingMisses, missesPerScan int
	isDue                          chan struct{}
	// runScan is immutable, and serializes the scans.
	runScan func()
	// invalidated has the names that the running scan may return outdated. It is nil if all may be.
	invalidated map[string]bool
}

func (p *prefetchState) recordMiss() {
	if p == nil {
		return
	}
	p.remainingMisses--
	if p.remainingMisses == 0 {
		wait.SendSignal(p.isDue)
	}
}

func (p *prefetchState) recordInvalidation(name string) {
	if p != nil && p.invalidated != nil {
		p.invalidated[name] = true
	}
}

func (p *prefetchState) recordClear() {
	if p != nil {
		p.invalidated = nil
	}
}

// scanInsteadOfLookups loads all entries if the cache prefetches, and that costs less than lookupCount lookups.
func (c *cache[Value]) scanInsteadOfLookups(lookupCount int) {
	c.mutex.Lock()
	state := c.prefetch
	isCheaper := state != nil && lookupCount > state.missesPerScan
	c.mutex.Unlock()
	if isCheaper {
		state.runScan()
	}
}

// loadAll caches what scan yields, up to its first error.
func (c *cache[Value]) loadAll(scan iter.Seq2[Value, error], getName func(*Value) string) {
	c.mutex.Lock()
	state := c.prefetch
	state.invalidated = map[string]bool{}
	c.mutex.Unlock()
	entryCount := 0
	for value, err := range scan {
		if err != nil {
			break
		}
		entryCount++
		c.mutex.Lock()
		if name := getName(&value); state.invalidated != nil && !state.invalidated[name] {
			if c.outdated.takeRestored(name) || c.getCached(name) == nil {
				c.values.Store(name, &value)
			}
		}
		c.mutex.Unlock()
	}
	c.mutex.Lock()
	state.missesPerScan = minPrefetchMisses + entryCount/entriesPerMiss
	state.invalidated, state.remainingMisses = nil, state.missesPerScan
	c.mutex.Unlock()
}

func startPrefetching[Value any](ctx context.Context, c *Client, target *cache[Value],
	scan func(context.Context) iter.Seq2[Value, error], getName func(*Value) string,
) {
	var scanMutex sync.Mutex
	runScan := func(ctx context.Context) {
		scanMutex.Lock()
		defer scanMutex.Unlock()
		target.loadAll(scan(ctx), getName)
	}
	state := &prefetchState{isDue: make(chan struct{}, 1), runScan: func() { runScan(c.lifetime) }}
	target.mutex.Lock()
	target.prefetch = state
	target.mutex.Unlock()
	runScan(ctx)
	c.workers.Go(func() {
		for wait.ReceiveSignal(c.lifetime, state.isDue) {
			state.runScan()
			wait.Sleep(c.lifetime, minPrefetchInterval)
		}
	})
}

// PrefetchAll makes a gateway cache the whole catalog and all keys, now and whenever
// it has missed many. It returns after the first scan, and may be called once.
func (c *Client) PrefetchAll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, initialPrefetchTimeout)
	defer cancel()
	startPrefetching(ctx, c, c.keys, c.ScanKeys, func(key *Key) string { return key.ID })
	startPrefetching(ctx, c, c.allocations, c.scanKnownAllocations, func(allocation *Allocation) string { return allocation.Name })
}

// scanKnownAllocations omits allocations that are newer than the cached map, whose resolution must refresh it.
func (c *Client) scanKnownAllocations(ctx context.Context) iter.Seq2[Allocation, error] {
	return func(yield func(Allocation, error) bool) {
		for allocation, err := range c.ScanAllocations(ctx, AllocationQuery{Limit: prefetchPageSize}) {
			if (err != nil || c.hasGroupOf(allocation.ID)) && !yield(allocation, err) {
				return
			}
		}
	}
}

package api

import (
	"maps"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/wait"
)

// outdatedValues has the last value of each name that a cache has dropped. None of them may authorize a request.
// Its methods do nothing on nil, and require the cache's mutex.
type outdatedValues[Value any] struct {
	// values maps a name to a *Value, until a lookup shows that the name is gone. It is read without the mutex.
	values sync.Map
	// clearedNames are those that were dropped without a known change.
	clearedNames map[string]bool
	// restoredNames are cached again with their last value, and have not been looked up since.
	restoredNames map[string]bool
	// pendingNames wait for runReloads.
	pendingNames map[string]bool
	hasPending   chan struct{}
}

func newOutdatedValues[Value any]() *outdatedValues[Value] {
	return &outdatedValues[Value]{
		clearedNames: map[string]bool{}, restoredNames: map[string]bool{}, pendingNames: map[string]bool{}, hasPending: make(chan struct{}, 1),
	}
}

// storeValue ignores a nil value.
func (o *outdatedValues[Value]) storeValue(name string, value *Value) {
	if o == nil || value == nil {
		return
	}
	o.values.Store(name, value)
	o.pendingNames[name] = true
	wait.SendSignal(o.hasPending)
}

func (o *outdatedValues[Value]) deleteValue(name string) {
	if o != nil {
		o.values.Delete(name)
		delete(o.pendingNames, name)
		delete(o.clearedNames, name)
	}
}

func (o *outdatedValues[Value]) setCleared(name string, isCleared bool) {
	if o != nil && isCleared {
		o.clearedNames[name] = true
	} else if o != nil {
		delete(o.clearedNames, name)
	}
}

// takeRestored reports whether name was restored. The caller has its current value.
func (o *outdatedValues[Value]) takeRestored(name string) (wasRestored bool) {
	if wasRestored = o != nil && o.restoredNames[name]; wasRestored {
		delete(o.restoredNames, name)
	}
	return wasRestored
}

func (c *cache[Value]) listRestored() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Keys(c.outdated.restoredNames))
}

func (c *cache[Value]) invalidateIf(isOutdated func(*Value) bool) {
	for name, value := range c.values.Range {
		if isOutdated(value.(*Value)) {
			c.invalidate(name.(string))
		}
	}
}

// restoreCleared caches the values again that only clear has dropped.
func (c *cache[Value]) restoreCleared(isOutdated func(*Value) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name := range c.outdated.clearedNames {
		if value := c.getLastKnown(name); c.getCached(name) == nil && !isOutdated(value) {
			c.values.Store(name, value)
			c.outdated.restoredNames[name] = true
		}
	}
	clear(c.outdated.clearedNames)
}

// getLastKnown is getCached with a fallback to the outdated value.
func (c *cache[Value]) getLastKnown(name string) *Value {
	if value := c.getCached(name); value != nil {
		return value
	}
	stored, _ := c.outdated.values.Load(name)
	value, _ := stored.(*Value)
	return value
}

// runReloads looks up each dropped name again, so that it is cached before a further outage of the controllers.
// All processes drop their values at once, so it sends one lookup in each minFetchInterval. Many lookups start a prefetch.
func (c *cache[Value]) runReloads() {
	for wait.ReceiveSignal(c.lifetime, c.outdated.hasPending) {
		c.mutex.Lock()
		names := c.outdated.pendingNames
		c.outdated.pendingNames = map[string]bool{}
		c.mutex.Unlock()
		for name := range names {
			c.reloadValue(name)
		}
	}
}

func (c *cache[Value]) reloadValue(name string) {
	for c.lifetime.Err() == nil && c.getCached(name) == nil {
		_, err := c.fetch(c.lifetime, name)
		wait.Sleep(c.lifetime, minFetchInterval)
		if !isRetryable(err) {
			return
		}
	}
}

package api

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	// minFetchInterval paces repeated lookups of one name. Negative results are
	// paced instead of cached, so that a name is found as soon as it is created.
	minFetchInterval = 100 * time.Millisecond
	// maxConcurrentFetches bounds the load that lookups of many names put on the controllers.
	maxConcurrentFetches = 64
	// revalidationTimeout is how long callers wait for the controllers before they use an expired value.
	revalidationTimeout = 250 * time.Millisecond
)

// cache holds linearizable lookups until a map delta invalidates them.
type cache[Value any] struct {
	lifetime   context.Context
	fetchValue func(context.Context, string) (*Value, error)
	semaphore  chan struct{}
	// values and expiredValues map a name to a *Value, and are written under mutex.
	// An expired value may have missed its invalidation, so it is used only while no lookup succeeds.
	values, expiredValues sync.Map
	// outdated is nil unless the cache reloads the values that it drops.
	outdated *outdatedValues[Value]

	mutex  sync.Mutex
	queues map[string]*fetchQueue[Value]
	// prefetch is nil unless the cache loads all entries.
	prefetch *prefetchState
}

// fetchQueue exists while a goroutine fetches one name.
type fetchQueue[Value any] struct {
	createdAt time.Time
	// next is shared by the callers that arrived after the running fetch was sent.
	next *fetchResult[Value]
	// isInvalidated means that the running fetch may return an outdated value.
	isInvalidated bool
	// isExpired means that its value may serve only as a fallback.
	isExpired bool
	// wake ends the pause between two fetches.
	wake chan struct{}
}

type fetchResult[Value any] struct {
	done  chan struct{}
	value *Value
	err   error
}

func newCache[Value any](lifetime context.Context, fetchValue func(context.Context, string) (*Value, error)) *cache[Value] {
	return &cache[Value]{
		lifetime: lifetime, fetchValue: fetchValue,
		semaphore: make(chan struct{}, maxConcurrentFetches), queues: map[string]*fetchQueue[Value]{},
	}
}

// getCached returns nil on a miss. It never blocks.
func (c *cache[Value]) getCached(name string) *Value {
	stored, _ := c.values.Load(name)
	value, _ := stored.(*Value)
	return value
}

// getCachedOrExpired returns nil on a miss. It never blocks.
func (c *cache[Value]) getCachedOrExpired(name string) *Value {
	if value := c.getCached(name); value != nil {
		return value
	}
	stored, _ := c.expiredValues.Load(name)
	if value, isExpired := stored.(*Value); isExpired {
		return value
	}
	return c.getCached(name) // A lookup may have moved the value between the two reads.
}

func (c *cache[Value]) get(ctx context.Context, name string) (*Value, error) {
	if value := c.getCached(name); value != nil {
		return value, nil
	}
	if _, isExpired := c.expiredValues.Load(name); isExpired {
		return c.revalidate(ctx, name)
	}
	return c.fetch(ctx, name)
}

// revalidate returns the expired value of name if the controllers are unavailable. The lookup then continues in the background.
func (c *cache[Value]) revalidate(ctx context.Context, name string) (*Value, error) {
	result, queuedAt := c.enqueueFetch(name)
	lookupContext, cancel := context.WithDeadline(ctx, queuedAt.Add(revalidationTimeout))
	defer cancel()
	value, err := result.wait(lookupContext, name)
	if !isRetryable(err) {
		return value, err
	}
	if expired, isExpired := c.expiredValues.Load(name); isExpired {
		return expired.(*Value), nil
	}
	return c.get(ctx, name)
}

// fetch returns the result of a lookup that is sent after the call begins.
func (c *cache[Value]) fetch(ctx context.Context, name string) (*Value, error) {
	result, _ := c.enqueueFetch(name)
	return result.wait(ctx, name)
}

// enqueueFetch returns the result of the next lookup of name, and the time since which lookups of it have been running.
func (c *cache[Value]) enqueueFetch(name string) (result *fetchResult[Value], queuedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.queues[name]
	if queue == nil {
		queue = &fetchQueue[Value]{createdAt: time.Now(), wake: make(chan struct{}, 1)}
		c.queues[name] = queue
		go c.runFetches(name, queue)
	}
	if queue.next == nil {
		queue.next = &fetchResult[Value]{done: make(chan struct{})}
	}
	return queue.next, queue.createdAt
}

func (r *fetchResult[Value]) wait(ctx context.Context, name string) (*Value, error) {
	select {
	case <-r.done:
		return r.value, r.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: look up %q: %w", ErrUnavailable, name, ctx.Err())
	}
}

func (c *cache[Value]) runFetches(name string, queue *fetchQueue[Value]) {
	for fetchCount := 0; ; fetchCount++ {
		result := c.takeNext(name, queue)
		if result == nil {
			return
		}
		result.value, result.err = c.fetchWithinLimit(name)
		c.storeResult(name, queue, result)
		close(result.done)
		// The second fetch is not delayed: it serves the callers that missed concurrently with the first.
		if fetchCount > 0 || !c.hasNext(queue) {
			select {
			case <-queue.wake:
			case <-time.After(minFetchInterval):
			}
		}
	}
}

func (c *cache[Value]) hasNext(queue *fetchQueue[Value]) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return queue.next != nil
}

// takeNext returns the waiting callers' result, or removes the queue if none wait.
func (c *cache[Value]) takeNext(name string, queue *fetchQueue[Value]) *fetchResult[Value] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result := queue.next
	queue.next, queue.isInvalidated, queue.isExpired = nil, false, false
	if result == nil {
		delete(c.queues, name)
	}
	return result
}

func (c *cache[Value]) fetchWithinLimit(name string) (*Value, error) {
	select {
	case c.semaphore <- struct{}{}:
		defer func() { <-c.semaphore }()
		return c.fetchValue(c.lifetime, name)
	case <-time.After(retryPeriod):
		return nil, NewError(ErrUnavailable, "lookup of %q waited %v behind %d others", name, retryPeriod, maxConcurrentFetches)
	}
}

func (c *cache[Value]) storeResult(name string, queue *fetchQueue[Value], result *fetchResult[Value]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case result.err == nil && !queue.isInvalidated && queue.isExpired:
		c.expiredValues.Store(name, result.value)
		return
	case result.err == nil && !queue.isInvalidated:
		if _, wasCached := c.values.Swap(name, result.value); !wasCached {
			c.prefetch.recordMiss()
		}
	case result.err == nil:
		c.outdated.storeValue(name, result.value)
		c.values.Delete(name)
	case !isRetryable(result.err):
		c.values.Delete(name)
		c.outdated.deleteValue(name)
	default:
		return
	}
	c.outdated.takeRestored(name)
	c.expiredValues.Delete(name)
}

func (c *cache[Value]) invalidate(names ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range names {
		c.outdated.storeValue(name, c.getCached(name))
		c.outdated.setCleared(name, false)
		c.values.Delete(name)
		c.expiredValues.Delete(name)
		c.prefetch.recordInvalidation(name)
		if queue := c.queues[name]; queue != nil {
			queue.isInvalidated = true
			wait.SendSignal(queue.wake)
		}
	}
}

// expireAll is clear, except that the values remain as a fallback.
func (c *cache[Value]) expireAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name, value := range c.values.Range {
		c.expiredValues.Store(name, value)
	}
	for _, queue := range c.queues {
		queue.isExpired = true
	}
	c.dropValues()
}

func (c *cache[Value]) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, queue := range c.queues {
		queue.isInvalidated = true
	}
	c.dropValues()
}

// dropValues requires mutex.
func (c *cache[Value]) dropValues() {
	for name, value := range c.values.Range {
		c.outdated.storeValue(name.(string), value.(*Value))
		c.outdated.setCleared(name.(string), true)
	}
	c.values.Clear()
	c.prefetch.recordClear()
}

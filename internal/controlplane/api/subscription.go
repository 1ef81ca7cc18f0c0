package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	// MaxSubscriptionSize keeps a request within the limit for users. A client that uses more allocations follows the whole map.
	MaxSubscriptionSize = 48
	// wholeMapSize ranks the whole map above every subscription.
	wholeMapSize = MaxSubscriptionSize + 1
	// firstUseTimeout delays the poll of a client without any allocation, because its first one would cancel that.
	firstUseTimeout = time.Second
)

// Subscription restricts the map of a client with an access key to the groups of some allocations, those of their data
// allocations, and the nodes of these groups. It is part of each request, so that any controller can answer.
type Subscription struct {
	// Allocations are covered by the client's map at its position. NewAllocations are not.
	Allocations    []cluster.AllocationID `json:"allocations,omitempty"`
	NewAllocations []cluster.AllocationID `json:"new_allocations,omitempty"`
}

// subscriber has the allocations that a client has used. It is safe for concurrent use.
// A subscription only grows, so its size identifies it.
type subscriber struct {
	mutex       sync.Mutex
	allocations []cluster.AllocationID
	// requiredSize is the length of allocations, or wholeMapSize. loadedSize is that of the subscription which the map covers.
	// It changes only under the client's deltaMutex, together with its position.
	requiredSize, loadedSize int
	// loaded is canceled, and replaced, when loadedSize rises.
	loaded       context.Context
	cancelLoaded context.CancelFunc
}

func newSubscriber(followsWholeMap bool) *subscriber {
	s := new(subscriber)
	s.loaded, s.cancelLoaded = context.WithCancel(context.Background())
	if followsWholeMap {
		s.requiredSize, s.loadedSize = wholeMapSize, wholeMapSize
	}
	return s
}

// addAllocation reports whether the map covers id already.
func (s *subscriber) addAllocation(id cluster.AllocationID) (isLoaded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.allocations, id)
	if index < 0 && s.requiredSize < wholeMapSize {
		s.allocations = append(s.allocations, id)
		s.requiredSize++
	}
	return s.loadedSize == wholeMapSize || (index >= 0 && index < s.loadedSize)
}

func (s *subscriber) requireWholeMap() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requiredSize = wholeMapSize
}

// completeRequest requires the client's deltaMutex.
func (s *subscriber) completeRequest(request *MapRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requiredSize < wholeMapSize {
		request.Subscription = &Subscription{Allocations: s.allocations[:s.loadedSize], NewAllocations: s.allocations[s.loadedSize:]}
	} else if s.loadedSize < wholeMapSize {
		request.NeedsFullMap, request.HasCaches = true, true
	}
}

// setLoadedSize requires the client's deltaMutex.
func (s *subscriber) setLoadedSize(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if size > s.loadedSize {
		s.cancelLoaded()
		s.loadedSize = size
		s.loaded, s.cancelLoaded = context.WithCancel(context.Background())
	}
}

// getProgress returns loadedSize, and a context that ends when that rises.
func (s *subscriber) getProgress() (loadedSize int, loaded context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.loadedSize, s.loaded
}

// getSize takes nil for the whole map.
func (s *Subscription) getSize() int {
	if s == nil {
		return wholeMapSize
	}
	return len(s.Allocations) + len(s.NewAllocations)
}

// watchSubscription is one long poll. It ends early if the map gains an allocation, whose changes the poll would omit.
func (c *Client) watchSubscription() error {
	loadedSize, loaded := c.subscriber.getProgress()
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	defer context.AfterFunc(loaded, cancel)()
	if loadedSize == 0 && !wait.Sleep(ctx, firstUseTimeout) {
		return nil
	}
	if _, err := c.pollMap(ctx, WatchMapEndpoint); loaded.Err() == nil {
		return err
	}
	return nil
}

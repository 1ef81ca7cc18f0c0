package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

const (
	// maxSubscribedGroupCount keeps a request within the limit for users. A client that uses more groups follows the whole map.
	maxSubscribedGroupCount = 256
	// groupLoadTimeout is how long LoadGroups waits for the controllers.
	groupLoadTimeout = time.Second
)

// Subscription restricts the map of a client with an access key to some groups and their nodes.
type Subscription struct {
	// Groups are in the client's map at its position, unless they did not exist. It has nothing of NewGroups yet.
	Groups    []cluster.GroupID `json:"groups,omitempty"`
	NewGroups []cluster.GroupID `json:"new_groups,omitempty"`
}

// subscriber has the groups that a client has used. A nil subscriber follows the whole map. It is safe for concurrent use.
type subscriber struct {
	mutex sync.Mutex
	// groups only grows, up to one more than maxSubscribedGroupCount. The map covers the first loadedCount.
	groups      []cluster.GroupID
	loadedCount int
	extendedAt  time.Time
	// loaded is canceled, and replaced, when loadedCount rises.
	loaded       context.Context
	cancelLoaded context.CancelFunc
}

func newSubscriber() *subscriber {
	s := new(subscriber)
	s.loaded, s.cancelLoaded = context.WithCancel(context.Background())
	return s
}

// addGroup reports whether the map has yet to cover the subscription.
func (s *subscriber) addGroup(id cluster.GroupID) (needsRefresh bool) {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.groups) <= maxSubscribedGroupCount && !slices.Contains(s.groups, id) {
		s.groups, s.extendedAt = append(s.groups, id), time.Now()
	}
	return s.loadedCount < len(s.groups)
}

// completeRequest and setLoadedCount require the client's deltaMutex, so that loadedCount matches its position.
func (s *subscriber) completeRequest(request *MapRequest) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.groupCount = len(s.groups); request.groupCount <= maxSubscribedGroupCount {
		request.Subscription = &Subscription{Groups: s.groups[:s.loadedCount], NewGroups: s.groups[s.loadedCount:]}
	} else {
		request.NeedsFullMap, request.HasCaches = s.loadedCount < request.groupCount, true
	}
}

func (s *subscriber) setLoadedCount(count int) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count > s.loadedCount {
		s.cancelLoaded()
		s.loadedCount = count
		s.loaded, s.cancelLoaded = context.WithCancel(context.Background())
	}
}

// getProgress returns loadedCount, and a context that ends when that rises.
func (s *subscriber) getProgress() (loadedCount int, loaded context.Context) {
	if s == nil {
		return 0, context.Background()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.loadedCount, s.loaded
}

func (s *subscriber) getLoadDeadline() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.extendedAt.Add(groupLoadTimeout)
}

// LoadGroups adds groups to the map of a client with an access key. It waits for them only within groupLoadTimeout of their first use.
func (c *Client) LoadGroups(ctx context.Context, ids ...cluster.GroupID) {
	for {
		clusterMap, replaced := c.WatchMap()
		isLoading := false
		for _, id := range ids {
			isLoading = (clusterMap.Groups[id] == nil && c.subscriber.addGroup(id)) || isLoading
		}
		if !isLoading {
			return
		}
		c.RequestRefresh()
		select {
		case <-replaced:
		case <-time.After(time.Until(c.subscriber.getLoadDeadline())):
			return
		case <-ctx.Done():
			return
		}
	}
}

// watchSubscription is one long poll. It ends early if the map gains a group, whose changes the poll would omit.
func (c *Client) watchSubscription() error {
	_, loaded := c.subscriber.getProgress()
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	defer context.AfterFunc(loaded, cancel)()
	if _, err := c.pollMap(ctx, WatchMapEndpoint); loaded.Err() == nil {
		return err
	}
	return nil
}

package api

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func newSubscribedClient(t *testing.T) *Client {
	c := &Client{
		transport: &transport{}, allocations: newCache[Allocation](t.Context(), nil), keys: newCache[Key](t.Context(), nil),
		subscriber: newSubscriber(false), owners: newCache[Allocation](t.Context(), nil),
	}
	c.view.Store(&mapView{clusterMap: &cluster.Map{}, replaced: make(chan struct{})})
	return c
}

func TestDeltaOfAnEarlierSubscriptionDoesNotAdvanceThePosition(t *testing.T) {
	c := newSubscribedClient(t)
	require.False(t, c.subscriber.addAllocation(cluster.AllocationID{Group: 1}))
	require.True(t, c.applySubscribedDelta(&MapDelta{Revision: 5, Groups: []*cluster.Group{{ID: 1}}}, 1))
	require.False(t, c.applySubscribedDelta(&MapDelta{Revision: 6}, 0))
	require.EqualValues(t, 5, c.getPosition().Revision)

	require.False(t, c.subscriber.addAllocation(cluster.AllocationID{Group: 2}))
	require.False(t, c.applySubscribedDelta(&MapDelta{Revision: 4, Groups: []*cluster.Group{{ID: 2}}}, 2), "it may lack a change of group 2")
	require.True(t, c.applySubscribedDelta(&MapDelta{Revision: 5, Groups: []*cluster.Group{{ID: 2}}}, 2))
	require.Len(t, c.GetMap().Groups, 2)
}

func TestClientTakesTheWholeMapFromAControllerWithoutSubscriptions(t *testing.T) {
	controller := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request MapRequest
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&request))
		delta := &MapDelta{Revision: request.Revision}
		if request.NeedsFullMap {
			delta.IsFull, delta.Groups, delta.Replaces = true, []*cluster.Group{{ID: 1}, {ID: 2}}, new(request.GetPosition())
		}
		WriteJSON(w, http.StatusOK, delta)
	}))
	defer controller.Close()
	c := newSubscribedClient(t)
	c.transport = &transport{addresses: []string{strings.TrimPrefix(controller.URL, "https://")}, client: controller.Client()}
	c.transport.preferred.Store(&c.transport.addresses[0])
	c.applySubscribedDelta(&MapDelta{Revision: 5, IsFull: true}, 0)

	require.NoError(t, c.LoadGroupOf(t.Context(), cluster.AllocationID{Group: 1}))
	require.Len(t, c.GetMap().Groups, 2)
	require.Nil(t, c.newMapRequest().Subscription)
}

// refusingTransport counts the requests, and fails each.
type refusingTransport struct{ requestCount atomic.Int32 }

func (r *refusingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	r.requestCount.Add(1)
	return nil, syscall.ECONNREFUSED
}

func TestClientsPollRarelyWhileTheControllersAreDown(t *testing.T) {
	const clientCount, outage = 200, 20 * time.Second
	for period, maxAttemptCount := range map[time.Duration]int{0: 13, 20 * time.Second: 4} {
		synctest.Test(t, func(t *testing.T) {
			var controllers refusingTransport
			var clients sync.WaitGroup
			ctx, cancel := context.WithTimeout(t.Context(), outage)
			defer cancel()
			for range clientCount {
				c := newSubscribedClient(t)
				c.lifetime, c.logger, c.subscriber = ctx, slog.New(slog.DiscardHandler), newSubscriber(true)
				c.transport = &transport{addresses: []string{"a.invalid:1", "b.invalid:1"}, client: &http.Client{Transport: &controllers}}
				c.transport.preferred.Store(&c.transport.addresses[0])
				c.transport.reconnectPeriod.Store(int64(period))
				clients.Go(func() { c.runPolls(c.watchSubscription, nil) })
			}
			clients.Wait()
			require.Less(t, int(controllers.requestCount.Load()), clientCount*maxAttemptCount, "period %v", period)
		})
	}
}

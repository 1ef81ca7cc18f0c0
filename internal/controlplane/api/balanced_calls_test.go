package api

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// countingControllers answers each request at once, except at the paused address.
type countingControllers struct {
	requestCounts map[string]int
	pausedAddress string
}

func (c *countingControllers) RoundTrip(request *http.Request) (*http.Response, error) {
	if c.requestCounts[request.URL.Host]++; request.URL.Host == c.pausedAddress {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestOnlyABurstOfLookupsLeavesTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leader, follower = "leader.invalid:1", "follower.invalid:1"
		controllers := &countingControllers{requestCounts: map[string]int{}}
		route := &transport{addresses: []string{follower}, client: &http.Client{Transport: controllers}, balancer: new(balancer)}
		route.preferred.Store(new(leader))
		runLookups := func(count int, interval time.Duration) (totalTime time.Duration) {
			clear(controllers.requestCounts)
			for range count {
				time.Sleep(interval)
				startTime := time.Now()
				_, err := callBalanced(t.Context(), route, GetKeyEndpoint, new("id"))
				require.NoError(t, err)
				totalTime += time.Since(startTime)
			}
			return totalTime
		}
		runLookups(10, burstPeriod)
		require.Equal(t, map[string]int{leader: 10}, controllers.requestCounts)
		runLookups(100, 10*time.Millisecond)
		require.Equal(t, map[string]int{leader: minBurstCount - 2, follower: 100 - minBurstCount + 2}, controllers.requestCounts)
		controllers.pausedAddress = follower
		require.Equal(t, balancedAttemptTimeout, runLookups(100, 10*time.Millisecond))
		require.Equal(t, map[string]int{leader: 100, follower: 1}, controllers.requestCounts)
	})
}

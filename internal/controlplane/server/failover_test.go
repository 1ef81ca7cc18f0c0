package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
)

func TestClusterServesWithAnyOneControllerDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.startNodes(10)
	for index := range c.configs {
		c.stops[index]()
		expected := []api.FindingCount{{Kind: health.FindingControllerDown, Severity: api.HealthDegraded, Count: 1}}
		waitUntil(t, func() bool {
			status, err := c.admin.GetStatus(t.Context())
			return err == nil && slices.Equal(expected, status.FindingCounts)
		})
		c.createAllocation(fmt.Sprint("project-", index))
		c.startController(index)
		c.connectKey(c.secrets.AdminKey, c.addresses[index])
	}
	require.Equal(t, 3, c.waitUntilHealthy().Allocations)
}

func TestClientSkipsUnresponsiveController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	// Like a paused process, this listener completes TCP handshakes and never reads.
	unresponsive := listenOnLoopback(t).Addr().String()
	config := c.newKeyConfig(c.secrets.AdminKey, unresponsive, c.addresses[0])
	// Each client starts at a random address, so one alone would miss the failover in half of the runs.
	var connecting errgroup.Group
	for range 16 {
		connecting.Go(func() error {
			client, err := api.Connect(t.Context(), config)
			if err == nil {
				client.Close()
			}
			return err
		})
	}
	require.NoError(t, connecting.Wait())
}

func TestCachesServeWhileAllControllersAreDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	node, gateway, film := c.startNodes(10)[0], c.startGateway(), c.createAllocation("film")
	key := c.createKey(api.KeyOptions{Grants: map[string]api.Access{"film": api.AccessWrite}})
	peer := c.newKeyConfig(key).Credentials.Self
	checkLookups := func() {
		resolved, err := gateway.ResolveAllocation(t.Context(), "film")
		require.NoError(t, err)
		require.Equal(t, film, resolved)
		require.NotNil(t, gateway.GetGroup(film.ID.Group))
		require.NoError(t, getError(gateway.GetKey(t.Context(), key.ID)))
		require.NoError(t, node.AuthorizePeer(t.Context(), peer, film.ID, api.AccessWrite))
	}
	checkLookups()
	c.stopAllControllers()
	checkLookups()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, getError(gateway.ResolveAllocation(ctx, "uncached")), api.ErrUnavailable)
	require.ErrorIs(t, getError(gateway.CreateAllocation(ctx, "new")), api.ErrUnavailable)

	c.startAllControllers()
	require.Equal(t, 1, c.waitUntilHealthy().Allocations)
	require.Greater(t, c.createAllocation("after-restart").ID.Serial, film.ID.Serial)
}

// findLeader relies on an empty join, which the leader refuses as forbidden and the others as unavailable.
func (c *testCluster) findLeader() (leader int) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.secrets.JoinToken.NewClientConfig(), DisableKeepAlives: true}}
	waitUntil(c.t, func() bool {
		leader = slices.IndexFunc(c.addresses, func(address string) bool {
			url := "https://" + address + api.PathPrefix + api.JoinEndpoint.Path
			request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, url, strings.NewReader("{}"))
			require.NoError(c.t, err)
			api.SetBuildHeader(request.Header)
			response, err := client.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusForbidden
		})
		return leader >= 0
	})
	return leader
}

// A leader learns only after an election timeout that it has lost its majority, which may have changed the state meanwhile.
func TestLeaderWithoutMajorityDecidesNothingFromItsOwnState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.startNodes(10)
	gateway := c.startGateway()
	require.NoError(t, getError(gateway.CreateAllocation(t.Context(), "film")))
	leader := c.findLeader()
	var stopping sync.WaitGroup
	for index, stop := range c.stops {
		if index != leader {
			stopping.Go(stop)
		}
	}
	stopping.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, getError(gateway.CreateAllocation(ctx, "film")), context.DeadlineExceeded)
}

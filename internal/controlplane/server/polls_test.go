package server

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestClientFollowsOnlyTheGroupsOfItsAllocations(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(20)
	film := c.createAllocation("film")
	c.createAllocation("sequel")
	user := c.connectKey(c.createKey(api.KeyOptions{Grants: map[string]api.Access{"film": api.AccessRead}}), c.addresses...)
	require.Empty(t, user.GetMap().Nodes)
	require.NoError(t, getError(user.ResolveAllocation(t.Context(), "film")))
	require.Len(t, user.GetMap().Groups, 1)
	require.Len(t, user.GetMap().Nodes, cluster.MemberCount)

	members, _ := splitMembers(nodes, user.GetGroup(film.ID.Group))
	c.restartWithLostState(members[0])
	waitUntil(t, func() bool { return user.GetGroup(film.ID.Group).Epoch > film.ID.CreationEpoch })
	require.Equal(t, members[0].RunID, user.GetRunID(members[0].getID()))
	require.Len(t, user.GetMap().Groups, 1)

	plan, err := members[1].PlanLocations(t.Context(), history.PlanRequest{Owner: film.ID, Placement: history.PlacementSpread})
	require.NoError(t, err)
	require.NotEmpty(t, plan.Locations)
	for _, location := range plan.Locations {
		waitUntil(t, func() bool { return user.GetGroup(location.ID.Group) != nil })
	}
}

func TestClientWithManyAllocationsFollowsTheWholeMap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startNodes(cluster.MemberCount)
	client, gateway := c.connectKey(c.secrets.AdminKey, c.addresses...), c.startGateway()
	var loads errgroup.Group
	for index := range 2 * api.MaxSubscriptionSize {
		loads.Go(func() error {
			created, err := c.admin.CreateAllocation(t.Context(), fmt.Sprint("film-", index))
			if err = errors.Join(err, client.LoadGroupOf(t.Context(), created.ID)); err == nil && client.GetGroup(created.ID.Group) == nil {
				return fmt.Errorf("the map lacks the loaded group %d", created.ID.Group)
			}
			return err
		})
	}
	require.NoError(t, loads.Wait())
	require.NoError(t, errors.Join(client.Refresh(t.Context()), gateway.Refresh(t.Context())))
	require.Equal(t, gateway.GetMap().Groups, client.GetMap().Groups)
}

// The same pointer shows that a process has not fetched the value again.
func TestProcessesKeepTheirMapsAndKeysAcrossARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	key := c.createKeyForAllocations("film")
	user := c.connectKey(key, c.addresses...)
	require.NoError(t, getError(user.ResolveAllocation(t.Context(), "film")))
	processes := []*api.Client{user, c.startGateway(), nodes[0].Client}
	getKeys := func() (keys []*api.Key) {
		for _, process := range processes {
			require.NoError(t, process.Refresh(t.Context()))
			cached, err := process.GetKey(t.Context(), key.ID)
			require.NoError(t, err)
			keys = append(keys, cached)
		}
		return keys
	}
	expectedKeys, expectedGroups := getKeys(), user.GetMap().Groups
	// This change wakes no poll, so the processes' positions precede the state that the controller loads.
	c.createAllocation("sequel")
	c.restartControllersWithout(nil)
	c.waitUntilHealthy()
	for index, cached := range getKeys() {
		require.Same(t, expectedKeys[index], cached, "process %d", index)
	}
	for id, expected := range expectedGroups {
		require.Same(t, expected, user.GetGroup(id))
	}
}

// The controller listens on another port meanwhile, so that the client misses the changes.
func TestClientLearnsTheChangesThatItMissedBeforeARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	key, deleted := c.createKeyForAllocations("film"), c.createAllocation("deleted")
	client := c.connectKey(c.secrets.AdminKey, c.addresses...)
	film, err := client.ResolveAllocation(t.Context(), "film")
	require.NoError(t, errors.Join(err, getError(client.ResolveAllocation(t.Context(), "deleted"))))
	require.NoError(t, getError(client.GetKey(t.Context(), key.ID)))
	moveController := func(address string) {
		closeNodes(nodes)
		c.stopAllControllers()
		c.addresses, c.configs[0].ListenAddress = []string{address}, address
		c.restartControllersWithout(nil)
		c.restartNodes(nodes...)()
	}
	address := c.addresses[0]
	moveController(fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1)))
	require.NoError(t, c.admin.RevokeKey(t.Context(), key.ID))
	require.NoError(t, c.admin.DeleteAllocation(t.Context(), deleted))
	c.restartWithLostState(nodes[0])
	moveController(address)

	require.NoError(t, client.Refresh(t.Context()))
	require.ErrorIs(t, getError(client.GetKey(t.Context(), key.ID)), api.ErrNotFound)
	require.ErrorIs(t, getError(client.ResolveAllocation(t.Context(), "deleted")), api.ErrNotFound)
	require.Greater(t, client.GetGroup(film.ID.Group).Epoch, film.ID.CreationEpoch)
}

// startCountingProxy forwards connections to address. It counts those that were opened, and those that the client has closed.
func startCountingProxy(t *testing.T, address string) (proxyAddress string, openedCount, closedCount *atomic.Int32) {
	listener, openedCount, closedCount := listenOnLoopback(t), new(atomic.Int32), new(atomic.Int32)
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			openedCount.Add(1)
			go func() {
				defer closedCount.Add(1)
				defer func() { _ = client.Close() }()
				if server, err := new(net.Dialer).DialContext(t.Context(), "tcp", address); err == nil {
					go func() { _, _ = io.Copy(client, server) }()
					_, _ = io.Copy(server, client)
					_ = server.Close()
				}
			}()
		}
	}()
	return listener.Addr().String(), openedCount, closedCount
}

func TestClientBeyondTheLimitOnPollsDisconnectsBetweenItsCalls(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.stopAllControllers()
	c.configs[0].maxWatchCount = -1
	c.startAllControllers()
	c.startNodes(cluster.MemberCount)
	address, openedCount, closedCount := startCountingProxy(t, c.addresses[0])
	user := c.connectKey(c.createKeyForAllocations("film", "sequel"), address)
	for _, name := range []string{"film", "sequel"} {
		allocation, err := user.ResolveAllocation(t.Context(), name)
		require.NoError(t, err)
		require.NotNil(t, user.GetGroup(allocation.ID.Group))
		waitUntil(t, func() bool { return closedCount.Load() == openedCount.Load() })
	}
}

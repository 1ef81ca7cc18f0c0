package server

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestClientLearnsOnlyItsGroupsAndFollowsThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(20)
	film, sequel := c.createAllocation("film"), c.createAllocation("sequel")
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
	waitUntil(t, func() bool { return user.GetGroup(sequel.ID.Group) != nil })
}

func TestClientWithManyGroupsFollowsTheWholeMap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startNodes(cluster.MemberCount)
	var ids []cluster.AllocationID
	for index := range 20 {
		ids = append(ids, c.createAllocation(fmt.Sprint("film-", index)).ID)
	}
	user := c.connectKey(c.createKey(api.KeyOptions{}), c.addresses...)
	var loads errgroup.Group
	for _, id := range ids[1:] {
		loads.Go(func() error {
			if err := user.LoadGroupOf(t.Context(), id); err != nil || user.GetMap().Groups[id.Group] != nil {
				return err
			}
			return fmt.Errorf("the map lacks the loaded group %d", id.Group)
		})
	}
	require.NoError(t, loads.Wait())
	for absent := range cluster.GroupID(2000) {
		user.GetGroup(1_000_000 + absent)
	}
	require.NoError(t, user.Refresh(t.Context()))
	require.Len(t, user.GetMap().Groups, len(ids))
}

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
	expectedKeys, expectedNodes := getKeys(), user.GetMap().Nodes
	c.restartControllersWithout(nil)
	c.waitUntilHealthy()
	for index, cached := range getKeys() {
		require.Same(t, expectedKeys[index], cached, "process %d", index)
	}
	require.Same(t, expectedNodes[1], user.GetMap().Nodes[1])
}

// The controllers listen on another port meanwhile, so that the clients miss the changes.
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
	require.NoError(t, c.setGrant(key, "film", api.AccessNone))
	require.NoError(t, c.admin.DeleteAllocation(t.Context(), deleted))
	c.restartWithLostState(nodes[0])
	moveController(address)

	require.NoError(t, client.Refresh(t.Context()))
	cached, err := client.GetKey(t.Context(), key.ID)
	require.NoError(t, err)
	require.Empty(t, cached.Grants)
	require.Greater(t, client.GetGroup(film.ID.Group).Epoch, film.ID.CreationEpoch)
	require.Eventually(t, func() bool {
		return errors.Is(getError(client.ResolveAllocation(t.Context(), "deleted")), api.ErrNotFound)
	}, 15*time.Second, 20*time.Millisecond)
}

func TestChangeWakesExactlyThePollsThatItConcerns(t *testing.T) {
	const nodeCount, groupCount = 100, 12
	s, random := state.NewState(), rand.New(rand.NewPCG(1, 1))
	changeGroup := func(id cluster.GroupID) {
		group := &cluster.Group{ID: id}
		for slot, index := range random.Perm(nodeCount)[:cluster.MemberCount] {
			group.Members[slot].Node = cluster.NodeID(index + 1)
		}
		s.ApplyGroup(group)
	}
	type poll struct {
		from         caller
		subscription *api.Subscription
	}
	polls := []poll{{from: caller{kind: gateways}}, {caller{kind: admins}, &api.Subscription{}}}
	for index := range uint32(nodeCount) {
		s.ApplyNode(&cluster.Node{ID: cluster.NodeID(index + 1)})
		polls = append(polls, poll{from: caller{kind: nodes, Peer: security.Peer{ID: index + 1}}})
	}
	for index := range cluster.GroupID(groupCount) {
		changeGroup(index + 1)
		user := caller{kind: users, Peer: security.Peer{Name: fmt.Sprint(index)}}
		polls = append(polls, poll{user, &api.Subscription{Groups: []cluster.GroupID{index + 1}}})
	}
	for step := range 200 {
		s.Revision++
		switch node, index := 1+cluster.NodeID(random.IntN(nodeCount)), random.IntN(groupCount); step % 4 {
		case 0:
			changeGroup(cluster.GroupID(index + 1))
		case 1:
			s.ApplyKey(&state.KeyRecord{Key: api.Key{ID: fmt.Sprint(index)}})
		case 2:
			s.ApplyNode(&cluster.Node{ID: node, State: cluster.NodeRemoved})
		default:
			s.ApplyNode(s.Nodes[node])
		}
		topics := s.ListTopics(s.Revision - 1)
		for index, p := range polls {
			delta := buildDelta(s, p.from, &api.MapRequest{Revision: s.Revision - 1, Subscription: p.subscription})
			isWoken := slices.ContainsFunc(listTopics(p.from, p.subscription), func(topic state.Topic) bool { return topics[topic] })
			require.Equal(t, !delta.IsEmpty(), isWoken, "step %d, poll %d", step, index)
		}
	}
}

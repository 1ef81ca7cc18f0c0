package server

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// randomState has groups of random nodes. Group N has one allocation, and one user with a grant on it.
type randomState struct {
	*state.State
	t                     *testing.T
	random                *rand.Rand
	nodeCount, groupCount int
}

func newRandomState(t *testing.T, nodeCount, groupCount int) *randomState {
	s := &randomState{state.NewState(), t, rand.New(rand.NewPCG(1, 1)), nodeCount, groupCount}
	s.Revision = 1
	for index := range nodeCount {
		s.ApplyNode(&cluster.Node{ID: cluster.NodeID(index + 1), Name: fmt.Sprintf("node-%04d", index)})
	}
	for index := range groupCount {
		id := cluster.GroupID(index + 1)
		s.shuffleGroup(id)
		s.setGrant(id, true)
	}
	s.Changes = state.ChangeLog{StartRevision: s.Revision}
	return s
}

func (s *randomState) shuffleGroup(id cluster.GroupID) {
	group := &cluster.Group{ID: id}
	for slot, index := range s.random.Perm(s.nodeCount)[:cluster.MemberCount] {
		group.Members[slot].Node = cluster.NodeID(index + 1)
	}
	s.ApplyGroup(group)
}

func (s *randomState) setGrant(id cluster.GroupID, isGranted bool) {
	key := api.Key{ID: fmt.Sprint("key-", id)}
	if isGranted {
		key.Grants = []api.Grant{{Allocation: cluster.AllocationID{Group: id}, Access: api.AccessRead}}
	}
	s.ApplyKey(&state.KeyRecord{Key: key})
}

// toggleDataAllocation creates or deletes the data allocation that the allocation of ownerGroup has in dataGroup.
func (s *randomState) toggleDataAllocation(ownerGroup, dataGroup cluster.GroupID) {
	id := cluster.AllocationID{Group: dataGroup, Serial: uint64(ownerGroup)}
	name := api.MakeDataName(cluster.AllocationID{Group: ownerGroup}, id)
	var record []byte
	if s.GetAllocation(name) == nil {
		record = []byte(state.EncodeRecord(state.AllocationRecord{Allocation: api.Allocation{Name: name, ID: id}}))
	}
	require.NoError(s.t, s.ApplyRecord("allocation/"+name, record, s.Revision))
}

func (s *randomState) applyRandomChange() {
	s.Revision++
	drawGroup := func() cluster.GroupID { return cluster.GroupID(1 + s.random.IntN(s.groupCount)) }
	switch s.random.IntN(4) {
	case 0:
		s.shuffleGroup(drawGroup())
	case 1:
		s.setGrant(drawGroup(), s.random.IntN(4) > 0)
	case 2:
		s.toggleDataAllocation(drawGroup(), 1+drawGroup()%3)
	default:
		s.ApplyNode(new(*s.Nodes[cluster.NodeID(1+s.random.IntN(s.nodeCount))]))
	}
}

func (s *randomState) getUser(id cluster.GroupID) (caller, []cluster.AllocationID) {
	name := fmt.Sprint("key-", id)
	return caller{kind: users, Peer: security.Peer{Name: name}, key: s.GetKey(name)}, []cluster.AllocationID{{Group: id}}
}

func TestUserIsWokenByItsOwnChangesAndKeepsItsMapCurrent(t *testing.T) {
	const groupCount, stepCount = 30, 2000
	s, wakeCount := newRandomState(t, 300, groupCount), 0
	clientMaps := make([]cluster.Map, groupCount)
	applyDelta := func(clientMap *cluster.Map, delta *api.MapDelta) {
		if delta.IsFull {
			*clientMap = cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{}, Groups: map[cluster.GroupID]*cluster.Group{}}
		}
		for _, node := range delta.Nodes {
			clientMap.Nodes[node.ID] = node
		}
		for _, group := range delta.Groups {
			clientMap.Groups[group.ID] = group
		}
	}
	for step := range stepCount {
		callers, topics := make([]caller, groupCount), make([][]state.Topic, groupCount)
		for index := range clientMaps {
			from, allocations := s.getUser(cluster.GroupID(index + 1))
			callers[index], topics[index] = from, listTopics(s.State, from, &api.Subscription{Allocations: allocations})
			if step == 0 {
				applyDelta(&clientMaps[index], buildDelta(s.State, from, &api.MapRequest{Subscription: &api.Subscription{NewAllocations: allocations}}))
			}
		}
		s.applyRandomChange()
		changedTopics := s.ListTopics(s.Revision - 1)
		for index, from := range callers {
			_, allocations := s.getUser(cluster.GroupID(index + 1))
			if slices.ContainsFunc(topics[index], func(topic state.Topic) bool { return changedTopics[topic] }) {
				wakeCount++
				request := &api.MapRequest{Revision: s.Revision - 1, Subscription: &api.Subscription{Allocations: allocations}}
				applyDelta(&clientMaps[index], buildDelta(s.State, from, request))
			}
			expected := buildDelta(s.State, from, &api.MapRequest{Subscription: &api.Subscription{NewAllocations: allocations}})
			isCurrent := len(expected.Groups) == len(clientMaps[index].Groups) &&
				!slices.ContainsFunc(expected.Groups, func(group *cluster.Group) bool { return clientMaps[index].Groups[group.ID] != group }) &&
				!slices.ContainsFunc(expected.Nodes, func(node *cluster.Node) bool { return clientMaps[index].Nodes[node.ID] != node })
			require.True(t, isCurrent, "step %d, user %d", step, index)
		}
	}
	require.Less(t, wakeCount, stepCount*groupCount/5)
}

func TestLoginBytesDoNotGrowWithTheCluster(t *testing.T) {
	countBytes := func(nodeCount, groupCount int) (byteCount int) {
		s := newRandomState(t, nodeCount, groupCount)
		from, allocations := s.getUser(1)
		for _, request := range []*api.MapRequest{
			{Subscription: &api.Subscription{}}, {Revision: s.Revision, Subscription: &api.Subscription{NewAllocations: allocations}},
		} {
			byteCount += len(state.EncodeRecord(buildDelta(s.State, from, request)))
		}
		return byteCount
	}
	// Only the IDs have more digits.
	require.InDelta(t, countBytes(cluster.MemberCount, 1), countBytes(600, 3000), 4*cluster.MemberCount)
	require.Less(t, countBytes(600, 3000), 2<<10)
}

func TestUserLearnsNoDataGroupWithoutAGrant(t *testing.T) {
	s := newRandomState(t, cluster.MemberCount, 3)
	s.toggleDataAllocation(1, 3)
	owner, allocations := s.getUser(1)
	stranger, _ := s.getUser(2)
	require.Equal(t, []cluster.GroupID{1, 3}, listSubscribedGroups(s.State, owner, allocations))
	require.Equal(t, []cluster.GroupID{1}, listSubscribedGroups(s.State, stranger, allocations))
}

func TestLargestSubscriptionFitsInAUsersRequest(t *testing.T) {
	largestID := cluster.AllocationID{Group: math.MaxUint32, CreationEpoch: math.MaxUint32, Serial: math.MaxUint64}
	encoded, err := json.Marshal(api.MapRequest{
		Revision: math.MaxInt64, Branch: math.MaxUint64, ChangeSerial: math.MaxUint64,
		Subscription: &api.Subscription{
			Allocations:    slices.Repeat([]cluster.AllocationID{largestID}, api.MaxSubscriptionSize-1),
			NewAllocations: []cluster.AllocationID{largestID},
		},
	})
	require.NoError(t, err)
	require.LessOrEqual(t, len(encoded), maxUserRequestBytes)
}

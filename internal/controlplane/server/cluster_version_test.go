package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

var (
	oldBuild    = cluster.Build{Release: "old", MinVersion: 2, MaxVersion: 2}
	newBuild    = cluster.Build{Release: "new", MinVersion: 2, MaxVersion: 3}
	futureBuild = cluster.Build{Release: "future", MinVersion: 3, MaxVersion: 4}
)

// newUpgradedState has version 2, and ten nodes and a gateway that have registered with newBuild.
func newUpgradedState() *state.State {
	s := state.NewState()
	s.Header = state.Header{ClusterVersion: 2, LastGroupID: 1, ChangeSerial: 1}
	for id := cluster.NodeID(1); id <= cluster.MemberCount; id++ {
		s.ApplyNode(&cluster.Node{ID: id, Name: fmt.Sprint("node-", id), Build: newBuild})
	}
	s.ApplyGateway(&cluster.Gateway{ID: 1, Name: "gateway-1", Build: newBuild})
	return s
}

func TestClusterVersionWaitsForEveryProcess(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*state.State)
		expected wire.Version
	}{
		"all are upgraded":          {func(*state.State) {}, 3},
		"old node that is down":     {func(s *state.State) { s.Nodes[1].Build = oldBuild }, 2},
		"node of the first release": {func(s *state.State) { s.Nodes[1].Build = cluster.Build{} }, 2},
		"removed old node":          {func(s *state.State) { s.Nodes[1].Build, s.Nodes[1].State = oldBuild, cluster.NodeRemoved }, 3},
		"old gateway":               {func(s *state.State) { s.Gateways[1].Build = oldBuild }, 2},
		"removed gateway":           {func(s *state.State) { s.Gateways[1] = &cluster.Gateway{ID: 1, IsRemoved: true} }, 3},
		"recovery":                  {func(s *state.State) { s.Header.Recovery.IsActive = true }, 2},
		"unverified state":          {func(s *state.State) { s.StartTerm = 5 }, 2},
		"empty controllers":         {func(s *state.State) { s.Header.LastGroupID, s.Nodes = 0, nil }, 2},
	} {
		s := newUpgradedState()
		test.change(s)
		require.Equal(t, test.expected, findSupportedVersion(state.NewTransaction(s, nil), 3), name)
	}

	reports := map[string]*etcdmember.ControllerReport{"a": {Build: newBuild}, "b": {Build: futureBuild}}
	require.EqualValues(t, 3, findControllerVersion(reports))
	for _, third := range []*etcdmember.ControllerReport{nil, {Build: oldBuild}} {
		reports["c"] = third
		require.EqualValues(t, 2, findSupportedVersion(state.NewTransaction(newUpgradedState(), nil), findControllerVersion(reports)))
	}
}

func TestRaiseAndRegistrationInOneBatchExcludeEachOther(t *testing.T) {
	node, proof := cluster.Node{ID: 11, Name: "late", Build: oldBuild}, api.StartupProof{DiskPosition: api.DiskPosition{Incarnation: 1}}
	raisedFirst := state.NewTransaction(newUpgradedState(), nil)
	raisedFirst.RaiseClusterVersion(findSupportedVersion(raisedFirst, 3))
	_, err := membership.StartIncarnation(raisedFirst, node, proof, nil)
	require.ErrorIs(t, err, api.ErrIncompatible)

	registeredFirst := state.NewTransaction(newUpgradedState(), nil)
	_, err = membership.StartIncarnation(registeredFirst, node, proof, nil)
	require.NoError(t, err)
	require.EqualValues(t, 2, findSupportedVersion(registeredFirst, 3))
}

func TestWhichBuildsAreServed(t *testing.T) {
	node, client := state.ProcessName{Role: security.RoleNode, Name: "n"}, state.ProcessName{Role: security.RoleAccessKey, Name: "k"}
	s := newUpgradedState()
	require.NoError(t, checkBuild(s, newBuild, node, oldBuild))
	require.NoError(t, checkBuild(s, newBuild, client, futureBuild))
	require.ErrorContains(t, checkBuild(s, newBuild, node, futureBuild),
		`node "n" is release future (wire versions 3 to 4), and the cluster version is 2: it is too new`)
	require.ErrorContains(t, checkBuild(s, oldBuild, client, futureBuild),
		"this client is release future (wire versions 3 to 4), and the controller that it has called is release old (wire version 2)")

	s.Header.Recovery.IsActive = true
	require.NoError(t, checkBuild(s, newBuild, node, futureBuild), "the node may have recorded version 3")

	s.Header.ClusterVersion = 3
	require.ErrorContains(t, checkBuild(s, newBuild, node, oldBuild),
		"release old (wire version 2), and the cluster version is 3: it is too old")
}

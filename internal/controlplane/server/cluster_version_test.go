package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

var (
	oldBuild    = cluster.Build{Release: "old", MinVersion: 2, MaxVersion: 2}
	newBuild    = cluster.Build{Release: "new", MinVersion: 2, MaxVersion: 3}
	futureBuild = cluster.Build{Release: "future", MinVersion: 3, MaxVersion: 4}
)

// newUpgradedState has version 2, and ten nodes and a gateway that have registered with newBuild.
func newUpgradedState() *state {
	s := newState()
	s.header = header{ClusterVersion: 2, LastGroupID: 1, ChangeSerial: 1}
	for id := cluster.NodeID(1); id <= cluster.MemberCount; id++ {
		s.applyNode(&cluster.Node{ID: id, Name: fmt.Sprint("node-", id), Build: newBuild})
	}
	s.applyGateway(&cluster.Gateway{ID: 1, Name: "gateway-1", Build: newBuild})
	return s
}

func TestClusterVersionWaitsForEveryProcess(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*state)
		expected wire.Version
	}{
		"all are upgraded":          {func(*state) {}, 3},
		"old node that is down":     {func(s *state) { s.nodes[1].Build = oldBuild }, 2},
		"node of the first release": {func(s *state) { s.nodes[1].Build = cluster.Build{} }, 2},
		"removed old node":          {func(s *state) { s.nodes[1].Build, s.nodes[1].State = oldBuild, cluster.NodeRemoved }, 3},
		"old gateway":               {func(s *state) { s.gateways[1].Build = oldBuild }, 2},
		"removed gateway":           {func(s *state) { s.gateways[1] = &cluster.Gateway{ID: 1, IsRemoved: true} }, 3},
		"recovery":                  {func(s *state) { s.header.Recovery.IsActive = true }, 2},
		"unverified state":          {func(s *state) { s.startTerm = 5 }, 2},
		"empty controllers":         {func(s *state) { s.header.LastGroupID, s.nodes = 0, nil }, 2},
	} {
		s := newUpgradedState()
		test.change(s)
		require.Equal(t, test.expected, newTransaction(s, nil).findSupportedVersion(3), name)
	}

	reports := map[string]*controllerReport{"a": {Build: newBuild}, "b": {Build: futureBuild}}
	require.EqualValues(t, 3, findControllerVersion(reports))
	for _, third := range []*controllerReport{nil, {Build: oldBuild}} {
		reports["c"] = third
		require.EqualValues(t, 2, newTransaction(newUpgradedState(), nil).findSupportedVersion(findControllerVersion(reports)))
	}
}

func TestRaiseAndRegistrationInOneBatchExcludeEachOther(t *testing.T) {
	node, proof := cluster.Node{ID: 11, Name: "late", Build: oldBuild}, api.StartupProof{DiskPosition: api.DiskPosition{Incarnation: 1}}
	raisedFirst := newTransaction(newUpgradedState(), nil)
	raisedFirst.raiseClusterVersion(raisedFirst.findSupportedVersion(3))
	_, err := raisedFirst.startIncarnation(node, proof, nil)
	require.ErrorIs(t, err, api.ErrIncompatible)

	registeredFirst := newTransaction(newUpgradedState(), nil)
	_, err = registeredFirst.startIncarnation(node, proof, nil)
	require.NoError(t, err)
	require.EqualValues(t, 2, registeredFirst.findSupportedVersion(3))
}

func TestRecoveryTakesTheHighestWitnessedVersion(t *testing.T) {
	merge := newTransaction(newUpgradedState(), nil)
	for _, version := range []wire.Version{0, 3, 2} {
		merge.mergePosition(api.Progress{ClusterVersion: version})
	}
	require.EqualValues(t, 3, merge.header.ClusterVersion)
	require.Contains(t, merge.writes, headerKey)
}

func TestWhichBuildsAreServed(t *testing.T) {
	node, client := processName{security.RoleNode, "n"}, processName{security.RoleAccessKey, "k"}
	s := newUpgradedState()
	require.NoError(t, s.checkBuild(newBuild, node, oldBuild))
	require.NoError(t, s.checkBuild(newBuild, client, futureBuild))
	require.ErrorContains(t, s.checkBuild(newBuild, node, futureBuild),
		`node "n" is release future (wire versions 3 to 4), and the cluster version is 2: it is too new`)
	require.ErrorContains(t, s.checkBuild(oldBuild, client, futureBuild),
		"this client is release future (wire versions 3 to 4), and the controller that it has called is release old (wire version 2)")

	s.header.Recovery.IsActive = true
	require.NoError(t, s.checkBuild(newBuild, node, futureBuild), "the node may have witnessed version 3")

	s.header.ClusterVersion = 3
	require.NoError(t, s.checkBuild(newBuild, client, oldBuild), "a raise must not fail the requests of a client")
	require.ErrorContains(t, s.checkBuild(newBuild, node, oldBuild),
		"release old (wire version 2), and the cluster version is 3: it is too old")
}

func TestOldControllerRefusesAHigherClusterVersion(t *testing.T) {
	stored := encodeRecord(header{FormatVersion: formatVersion, ClusterVersion: wire.MaxVersion + 1})
	require.ErrorIs(t, newState().applyRecord(headerKey, []byte(stored), 1), api.ErrIncompatible)
}

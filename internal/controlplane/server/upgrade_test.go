package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const format4Build = `{"release":"0.2.0","min_wire_version":3,"max_wire_version":4}`

func TestOnlyANewClusterTakesAVersionByItself(t *testing.T) {
	for name, test := range map[string]struct {
		change            func(*state.Transaction)
		controllerVersion wire.Version
		expected          wire.Version
		isStillNew        bool
	}{
		"new cluster":          {func(*state.Transaction) {}, 3, 3, false},
		"upgraded cluster":     {func(t *state.Transaction) { t.Header.IsNew = false }, 3, 2, false},
		"recovery":             {func(t *state.Transaction) { recovery.Begin(t, 0) }, 3, 2, false},
		"silent controller":    {func(*state.Transaction) {}, 0, 2, true},
		"node of old release":  {func(t *state.Transaction) { t.Base.Nodes[1].Build = oldBuild }, 3, 2, false},
		"too few nodes so far": {func(t *state.Transaction) { t.Base.Header.LastGroupID, t.Base.Nodes = 0, nil }, 3, 2, true},
	} {
		transaction := state.NewTransaction(newUpgradedState(), nil)
		transaction.Header.IsNew = true
		test.change(transaction)
		setFirstVersion(transaction, test.controllerVersion)
		require.Equal(t, test.expected, transaction.Header.ClusterVersion, name)
		require.Equal(t, test.isStillNew, transaction.Header.IsNew, name)
	}
}

func TestRefusalOfAnUpgradeNamesEachProcess(t *testing.T) {
	reports := map[string]*etcdmember.ControllerReport{"a": {Build: wire.GetBuild()}, "b": {Build: oldBuild}, "c": nil}
	s := newUpgradedState()
	for _, node := range s.Nodes {
		node.Build = wire.GetBuild()
	}
	require.ErrorContains(t, checkProcessesAreUpgraded(state.NewTransaction(s, nil), reports), "but controller b last ran release old "+
		"(wire version 2); controller c does not answer; gateway gateway-1 last ran release new (wire versions 2 to 3). Start")
	require.Equal(t, "a; b; and 3 more", joinObstacles([]string{"b", "a"}, 5))
}

// startOutdatedCluster returns a cluster whose processes all support a version above its own, as after a rolling upgrade.
func startOutdatedCluster(t *testing.T) *testCluster {
	c := startCluster(t, 3)
	config, err := c.joinCluster(security.RoleGateway, "gateway-0", t.TempDir())
	require.NoError(t, err)
	waitUntil(t, func() bool {
		url := "https://" + c.addresses[c.findLeader()] + api.PathPrefix + api.RegisterGatewayEndpoint.Path
		registration := api.GatewayRegistration{Address: "old.invalid:1"}
		return callAsBuild(t, format4Build, config.Credentials.NewControllerClientConfig(), http.MethodPost, url, registration).Code == ""
	})
	c.startNodes(cluster.MemberCount)
	waitUntil(t, func() bool { return c.getStatus().ClusterVersion == 4 })
	require.False(t, c.hasFinding(api.FindingUpgradePossible))
	c.startGateway()
	waitUntil(t, func() bool { return c.hasFinding(api.FindingUpgradePossible) })
	return c
}

// connectOldClient returns a function that sends a request as release 0.2.0, and one that closes the connection.
func (c *testCluster) connectOldClient(t *testing.T, keyName, address string) (getStatusCode func() int, disconnect func()) {
	config := c.newKeyConfig(c.createKey(api.KeyOptions{Name: keyName})).Credentials.NewControllerClientConfig()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}
	t.Cleanup(client.CloseIdleConnections)
	getStatusCode = func() int {
		url := "https://" + address + api.PathPrefix + api.GetMapEndpoint.Path
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader("{}"))
		require.NoError(t, err)
		request.Header.Set(api.BuildHeader, format4Build)
		response, err := client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, getStatusCode())
	return getStatusCode, client.CloseIdleConnections
}

func TestUpgradeWaitsForOldClientsUnlessItIsForced(t *testing.T) {
	t.Parallel()
	for _, isForced := range []bool{false, true} {
		t.Run(fmt.Sprint("force=", isForced), func(t *testing.T) {
			t.Parallel()
			c := startOutdatedCluster(t)
			follower := c.addresses[(c.findLeader()+1)%len(c.addresses)]
			getStatusCode, disconnect := c.connectOldClient(t, "editor", follower)
			_, err := c.admin.UpgradeCluster(t.Context(), api.UpgradeOptions{})
			require.ErrorIs(t, err, api.ErrInvalidArgument)
			require.Regexp(t, `connected: 127\.0\.0\.1:\d+ has release 0\.2\.0 and key OSK\w+ \("editor"\)\. Upgrade`, err.Error())
			require.EqualValues(t, 4, c.getStatus().ClusterVersion)

			var result api.UpgradeResult
			waitUntil(t, func() bool {
				if !isForced {
					disconnect()
				}
				result, err = c.admin.UpgradeCluster(t.Context(), api.UpgradeOptions{Force: isForced})
				return err == nil
			})
			require.Equal(t, wire.MaxVersion, result.Version)
			require.Equal(t, wire.MaxVersion, c.getStatus().ClusterVersion)
			require.False(t, c.hasFinding(api.FindingUpgradePossible))
			waitUntil(t, func() bool { return getStatusCode() == api.StatusCodes[api.ErrIncompatible] })

			result, err = c.admin.UpgradeCluster(t.Context(), api.UpgradeOptions{})
			require.NoError(t, err)
			require.Equal(t, api.UpgradeResult{PreviousVersion: wire.MaxVersion, Version: wire.MaxVersion}, result)
		})
	}
}

package server

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestMembersThatReachOnlyFollowersCountTowardSaves(t *testing.T) {
	reachingReport := &api.GatewayReport{Probes: []api.Probe{{Node: 1}, {Node: 2}, {Node: 3}, {Node: 4}}}
	addGateway := func(s *statusScenario, report *api.GatewayReport) {
		s.gateways = []*cluster.Gateway{{ID: 1, Name: "g"}}
		s.refreshes = append(s.refreshes, mapRefresh{Role: security.RoleGateway, ID: 1, Request: &api.MapRequest{GatewayReport: report}})
	}
	for name, example := range map[string]struct {
		addFault func(*statusScenario, *api.MapRequest)
		expected api.Health
	}{
		"NoFurtherFault":     {func(*statusScenario, *api.MapRequest) {}, api.HealthDegraded},
		"GatewayOfFollower":  {func(s *statusScenario, _ *api.MapRequest) { addGateway(s, reachingReport) }, api.HealthDegraded},
		"PartitionedGateway": {func(s *statusScenario, _ *api.MapRequest) { addGateway(s, &api.GatewayReport{}) }, api.HealthUnavailable},
		"FullDisks":          {func(_ *statusScenario, r *api.MapRequest) { r.IsLowOnSpace = true }, api.HealthUnavailable},
		"HungDisks":          {func(_ *statusScenario, r *api.MapRequest) { r.IsDiskHung = true }, api.HealthUnavailable},
		"Unregistered":       {func(_ *statusScenario, r *api.MapRequest) { r.Incarnation = 0 }, api.HealthUnavailable},
		"DeadAddresses": {func(s *statusScenario, _ *api.MapRequest) {
			for index := range cluster.NodeID(4) {
				s.reports.reports[index+5].Probes = []api.Probe{{Node: index + 1, Error: "refused"}}
			}
		}, api.HealthUnavailable},
	} {
		s, request := newStatusScenario(t, 1, cluster.MemberCount, 1), &api.MapRequest{Incarnation: 1}
		s.stopNodes(1, 4)
		for index := range uint32(4) {
			s.refreshes = append(s.refreshes, mapRefresh{Role: security.RoleNode, ID: index + 1, Request: request})
		}
		example.addFault(s, request)
		status := s.buildStatus()
		require.Equal(t, example.expected, status.Health, "%s: %v", name, status.Causes)
	}
}

func TestRefreshEndsWithItsLifetimeOrItsConnection(t *testing.T) {
	var log refreshLog
	ctx := context.WithValue(t.Context(), connectionKey{}, &connection{remoteAddress: "127.0.0.1:1"})
	request, now := &api.MapRequest{Incarnation: 5}, time.Now()
	log.recordRefresh(ctx, caller{Peer: security.Peer{Role: security.RoleNode, ID: 7}, kind: nodes}, request)
	log.recordRefresh(ctx, caller{kind: users}, request)
	var decoded []mapRefresh
	require.NoError(t, json.Unmarshal([]byte(encodeRecord(log.listRefreshes(now))), &decoded))
	require.Equal(t, []mapRefresh{{Role: security.RoleNode, ID: 7, Request: request}}, decoded)
	require.Empty(t, log.listRefreshes(time.Now().Add(refreshLifetime)))
	log.forgetConnection("127.0.0.1:1")
	require.Empty(t, log.listRefreshes(now))
}

func TestMemberThatStoppedForAHandoverDoesNotCountTowardSaves(t *testing.T) {
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	s.stopNodes(1, 3)
	require.Equal(t, api.HealthDegraded, s.buildStatus().Health)
	successor := s.addNode("host-0")
	for _, group := range s.view.groups {
		group.Incoming.Node, group.StopEpoch = successor.ID, group.Epoch
		group.Incoming.Slot, _ = group.FindSlot(4)
	}
	status := s.buildStatus()
	require.Equal(t, 1, countFindings(status)[findingNoQuorum], "%v", status.Causes)
}

func TestGatewayWithoutHeartbeatsServesWhileItRefreshesItsMap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	config, err := c.joinCluster(security.RoleGateway, "gateway-0", t.TempDir())
	require.NoError(t, err)
	gateway, err := api.ConnectGateway(t.Context(), config, "gateway-0.invalid:1")
	require.NoError(t, err)
	gateway.Close()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config.Credentials.NewControllerClientConfig()}}
	for _, address := range c.addresses {
		waitUntil(t, func() bool { return countFindings(c.getStatus())[findingNoGateway] == 1 })
		waitUntil(t, func() bool {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+api.PathPrefix+api.GetMapEndpoint.Path,
				strings.NewReader(`{"gateway_report": {}}`))
			require.NoError(t, err)
			api.SetBuildHeader(request.Header)
			response, err := client.Do(request)
			require.NoError(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			return countFindings(c.getStatus())[findingNoGateway] == 0
		})
		client.CloseIdleConnections()
	}
}

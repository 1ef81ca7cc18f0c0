package gateway

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// isolatedClient reaches no node, and records its reports.
type isolatedClient struct {
	reports []api.GatewayReport
	// conclusiveTime is when its probes become conclusive.
	conclusiveTime time.Time
}

func (*isolatedClient) GetMap() *cluster.Map {
	return &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{1: {Up: true}, 2: {Up: true}, 3: {Up: true}, 4: {Up: true}, 5: {}}}
}

func (c *isolatedClient) ProbeNodes(_ api.NodePool, targets []cluster.NodeID, _ time.Duration) (probes []api.Probe) {
	for _, target := range targets {
		probes = append(probes, api.Probe{Node: target, Error: "no answer", IsInconclusive: time.Now().Before(c.conclusiveTime)})
	}
	return probes
}

func (c *isolatedClient) SetGatewayReport(report *api.GatewayReport) {
	c.reports = append(c.reports, *report)
}

func TestFirstReportHasTheFailedProbesOfNodesThatAreUp(t *testing.T) {
	for delay, isInconclusive := range map[time.Duration]bool{3 * time.Second: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			controlClient := &isolatedClient{conclusiveTime: time.Now().Add(delay)}
			runReports(ctx, controlClient, nil, nil)
			require.NotEmpty(t, controlClient.reports)
			require.Len(t, controlClient.reports[0].Probes, 4)
			require.Equal(t, isInconclusive, controlClient.reports[0].Probes[0].IsInconclusive)
		})
	}
}

func TestProbeOfTheS3PortReportsARefusal(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	require.Empty(t, probeS3Port(listener.Addr().String()))
	require.Equal(t, findingS3PortBlocked, probeS3Port("127.0.0.1:0")[0].Kind)
}

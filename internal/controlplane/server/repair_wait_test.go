package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestWaitUntilHealthyReturnsTheLastStatusWhileANodeRepairs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	c.createAllocation("film")
	nodes[3].setReport(api.GroupReport{Unverified: true})
	waitUntil(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		status, err := c.admin.WaitUntilHealthy(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		return status != nil && status.Health == api.HealthDegraded
	})
	nodes[3].setReport(api.GroupReport{})
	c.waitUntilHealthy()
}

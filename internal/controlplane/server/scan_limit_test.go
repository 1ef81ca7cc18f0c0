package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestOnlyGatewaysWaitForAScanSlot(t *testing.T) {
	gateway, admin := caller{kind: gateways}, caller{kind: admins}
	for _, request := range []any{&api.AllocationQuery{}, &api.KeyQuery{}} {
		require.True(t, isGatewayScan(gateway, request), "%T", request)
		require.False(t, isGatewayScan(admin, request), "%T", request)
	}
	require.False(t, isGatewayScan(gateway, &api.AllocationQuery{VisibleTo: "key"}))
	require.False(t, isGatewayScan(gateway, &api.MapRequest{}))
}

func TestPageWaitsForAFreeScanSlot(t *testing.T) {
	limiter := make(scanLimiter, 1)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	var served []string
	require.NoError(t, limiter.runPage(t.Context(), func() {
		require.ErrorIs(t, limiter.runPage(expired, func() { served = append(served, "concurrent page") }), api.ErrUnavailable)
	}))
	require.NoError(t, limiter.runPage(t.Context(), func() { served = append(served, "later page") }))
	require.Equal(t, []string{"later page"}, served)
}

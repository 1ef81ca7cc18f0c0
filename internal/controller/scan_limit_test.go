package controller

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/control"
)

func TestOnlyGatewaysWaitForAScanSlot(t *testing.T) {
	limiter, gateway := make(scanLimiter, 1), caller{kind: gateways}
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	var served []string
	require.NoError(t, limiter.runPage(t.Context(), gateway, func() {
		require.ErrorIs(t, limiter.runPage(expired, gateway, func() { served = append(served, "second gateway") }), control.ErrUnavailable)
		require.NoError(t, limiter.runPage(expired, caller{kind: admins}, func() { served = append(served, "admin") }))
	}))
	require.NoError(t, limiter.runPage(t.Context(), gateway, func() { served = append(served, "later gateway") }))
	require.Equal(t, []string{"admin", "later gateway"}, served)
}

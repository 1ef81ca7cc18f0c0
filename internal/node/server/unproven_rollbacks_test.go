package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestUnprovenRollbackIsANoticeForADay(t *testing.T) {
	since := time.Now()
	rollbacks := unprovenRollbacks{1: since}
	require.Equal(t, api.HealthHealthy, rollbacks.listFindings()[0].Severity)
	require.False(t, rollbacks.hasExpired(1, since.Add(23*time.Hour)))
	require.True(t, rollbacks.hasExpired(1, since.Add(24*time.Hour)))
	require.False(t, rollbacks.hasExpired(2, since.Add(24*time.Hour)))
}

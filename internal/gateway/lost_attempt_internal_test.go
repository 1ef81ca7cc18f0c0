package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine"
)

func TestOnlyARecentLossOfAGatewayCounts(t *testing.T) {
	gateways, now := []cluster.Gateway{{ID: 1, Up: true}, {ID: 2, Up: true}, {ID: 3}}, time.Now()
	losses := gatewayLosses{listGateways: func() []cluster.Gateway { return gateways }, lastLossTime: now.Add(-time.Hour)}
	complete := []engine.RemoteClientWrite{{Uptime: time.Hour}}
	require.False(t, losses.mayHaveLostAttempt(now, complete), "gateway 3 was down before")
	require.True(t, losses.mayHaveLostAttempt(now, []engine.RemoteClientWrite{{Uptime: time.Minute}}), "a restart")
	require.True(t, losses.mayHaveLostAttempt(now, []engine.RemoteClientWrite{{}}), "no answer")
	gateways[1].Up = false
	require.True(t, losses.mayHaveLostAttempt(now, nil))
	require.False(t, losses.mayHaveLostAttempt(time.Now().Add(maxRepetitionDelay+time.Second), nil))
}

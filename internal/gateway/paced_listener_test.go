package gateway

import (
	"math"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/limiter"
)

// periodicListener has a connection after each interval.
type periodicListener struct {
	net.Listener
	interval time.Duration
}

func (l *periodicListener) Accept() (net.Conn, error) {
	time.Sleep(l.interval)
	return new(net.TCPConn), nil
}

func TestConnectionsAreShedOnlyWhileTheyFloodAnOverloadedGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var load limiter.AdmissionLoad
		source, backlog := new(periodicListener), math.MaxInt32
		listener := newPacedListener(source, func() limiter.AdmissionLoad { return load })
		listener.setBacklog = func(length int) { backlog = length }
		for _, step := range []struct {
			isOverloaded             bool
			usedCost                 int
			interval                 time.Duration
			isPaced, hasShortBacklog bool
		}{
			{usedCost: minBusyRequests},
			{isOverloaded: true, usedCost: minBusyRequests, interval: 2 * time.Millisecond},
			{isOverloaded: true, usedCost: minBusyRequests, isPaced: true, hasShortBacklog: true},
			{isOverloaded: true, interval: time.Second},
			{isOverloaded: true, hasShortBacklog: true},
			{usedCost: minBusyRequests},
		} {
			load, source.interval = limiter.AdmissionLoad{IsOverloaded: step.isOverloaded, UsedCost: step.usedCost}, step.interval
			startTime, connectionCount := time.Now(), 2*listener.connections.Burst()
			for range connectionCount {
				_, err := listener.Accept()
				require.NoError(t, err)
			}
			require.Equal(t, step.isPaced, time.Since(startTime) > time.Duration(connectionCount)*step.interval, "%+v", step)
			require.Equal(t, step.hasShortBacklog, backlog < math.MaxInt32, "%+v", step)
		}
	})
}

package gateway_test

import (
	"net"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
)

func testStoppingGatewayIsNotCounted(f *fixture) {
	admin := f.cluster.NewClient()
	// The timeout is below the minute after which a gateway ends a stalled request, and could exit.
	waitForUpCount := func(expected int) {
		require.Eventually(f, func() bool {
			status, err := admin.GetStatus(f.ctx)
			return err == nil && status.GatewaysUp == expected
		}, 45*time.Second, 100*time.Millisecond, "expected %d gateways up", expected)
	}
	waitForUpCount(2)
	socket, err := net.Dial("tcp", strings.TrimPrefix(f.cluster.GetManifest().S3Endpoints[1], "http://"))
	require.NoError(f, err)
	defer socket.Close()
	// The incomplete second request keeps the gateway running. The response to the first shows that it has arrived.
	_, err = socket.Write([]byte("GET / HTTP/1.1\r\nHost: localhost\r\n\r\nGET / HTTP/1.1\r\n"))
	require.NoError(f, err)
	_, err = socket.Read(make([]byte, 1))
	require.NoError(f, err)
	pid := f.cluster.GetProcess("gateway-1").PID
	require.NoError(f, syscall.Kill(pid, syscall.SIGTERM))
	defer f.cluster.Start("gateway-1")
	defer f.cluster.Kill("gateway-1")
	waitForUpCount(1)
}

package deployment

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestIdleConnectionsDoNotExhaustAController(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	controller := c.GetProcess("controller-0")
	require.NoError(t, unix.Prlimit(controller.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	for _, address := range []string{controller.MetricsAddress, controller.Address} {
		for range descriptorLimit {
			connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}
	}
	c.MustRun("allocation", "create", "film")
	c.WaitHealthy()
}

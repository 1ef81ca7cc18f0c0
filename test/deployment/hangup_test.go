package deployment

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestServersKeepServingAfterHangupSignal(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	names := []string{"controller-0", "node-0", "gateway-0"}
	for _, name := range names {
		require.NoError(t, c.GetProcess(name).Signal(syscall.SIGHUP))
	}
	harness.CreateAllocation(t, c, "film")
	require.NoError(t, harness.NewS3Frontend(t, c, "film", 0).Put("file", []byte("content"), false))
	c.WaitHealthy()
	for _, name := range names {
		require.True(t, c.GetProcess(name).IsRunning(), name)
	}
}

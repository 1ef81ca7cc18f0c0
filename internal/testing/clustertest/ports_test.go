package clustertest

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPortWithAListenerIsNotFree(t *testing.T) {
	port := ReservePorts(t, 1)
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	require.NoError(t, err)
	defer listener.Close()
	assert.False(t, isPortFree(port))
}

func TestProbedPortIsUsableWhileTheProcessForks(t *testing.T) {
	const portCount = blockSize
	portBase := ReservePorts(t, portCount)
	ctx, cancel := context.WithCancel(t.Context())
	var forkers sync.WaitGroup
	defer forkers.Wait()
	defer cancel()
	for range 8 {
		forkers.Go(func() {
			for ctx.Err() == nil {
				assert.NoError(t, exec.Command("true").Run())
			}
		})
	}
	for port := portBase; port < portBase+portCount; port++ {
		for range 10 {
			require.True(t, isPortFree(port), "port %d", port)
		}
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
}

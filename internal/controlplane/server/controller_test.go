package server

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

func TestSecondControllerDoesNotModifyADirectoryInUse(t *testing.T) {
	c := startCluster(t, 1)
	second := c.configs[0]
	second.Name, second.ListenAddress, second.PeerListenAddress = "second", "127.0.0.1:0", "127.0.0.1:0"
	second.Peers = map[string]string{second.Name: "127.0.0.1:1"}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()

	require.ErrorContains(t, Run(ctx, second), "in use by another controller")
	content, err := os.ReadFile(filepath.Join(second.DataDirectory, etcdmember.PositionsFileName))
	require.NoError(t, err)
	require.Contains(t, string(content), c.configs[0].Name)
	require.NoDirExists(t, filepath.Join(second.DataDirectory, "etcd.unusable"))
}

func TestMalformedPeersAreRefused(t *testing.T) {
	for address, name := range map[string]string{"127.0.0.1:2": " b", "127.0.0.1": "b"} {
		config := etcdmember.Config{
			Name: "a", DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", Peers: map[string]string{"a": "127.0.0.1:1", name: address},
		}
		require.ErrorContains(t, Run(t.Context(), Config{Config: config}), "peers: ")
	}
}

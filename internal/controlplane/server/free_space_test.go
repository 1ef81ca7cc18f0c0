package server

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestControllerOnAFullFilesystemWaitsWithItsState(t *testing.T) {
	t.Parallel()
	c, log := startCluster(t, 1), new(logBuffer)
	key := c.createKey(api.KeyOptions{})
	c.stopAllControllers()
	var freeBytes atomic.Int64
	c.configs[0].Logger = log.newLogger()
	c.configs[0].readFreeBytes = func(string) (int64, bool) { return freeBytes.Load(), true }
	c.startAllControllers()
	waitUntil(t, func() bool {
		return len(log.findLines("waits for free space"))+len(log.findLines("controller started")) > 0
	})
	require.Empty(t, log.findLines("controller started"))

	freeBytes.Store(minFreeBytes)
	c.connectKey(key, c.addresses...)
}

func TestControllerOnAFullFilesystemDoesNotRequestARejoin(t *testing.T) {
	peers := &peerPort{config: &Config{
		DataDirectory: t.TempDir(), Peers: map[string]string{"first": "", "second": ""},
		readFreeBytes: func(string) (int64, bool) { return 0, true },
	}}
	require.ErrorIs(t, getError(peers.rejoin(t.Context(), embed.Config{}, nil, errDamaged)), errFilesystemFull)
}

func TestFilesystemWithoutFreeInodesCountsAsFull(t *testing.T) {
	status := syscall.Statfs_t{Bsize: 1, Bavail: minFreeBytes}
	require.EqualValues(t, minFreeBytes, countUsableBytes(&status))
	status.Files, status.Ffree = 1000, 1
	require.Zero(t, countUsableBytes(&status))
}

func TestDirectoryIsNotOpenedAgainAfterAFailedStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.stopAllControllers()
	// etcd tests its directory by writing a file of this name.
	probePath := filepath.Join(getEtcdDirectory(&c.configs[0]), "member", ".touch")
	require.NoError(t, os.Mkdir(probePath, 0o700))
	port, etcdConfig := c.openStoppedPeerPort(c.configs[0])
	defer port.close()
	_, startErr := port.tryStartMember(t.Context(), *etcdConfig)
	require.Error(t, startErr)

	require.NoError(t, os.Remove(probePath))
	require.ErrorIs(t, getError(port.tryStartMember(t.Context(), *etcdConfig)), startErr)
}

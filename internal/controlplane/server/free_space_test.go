package server

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

func TestControllerOnAFullFilesystemWaitsWithItsState(t *testing.T) {
	t.Parallel()
	c, log := startCluster(t, 1), new(logBuffer)
	key := c.createKey(api.KeyOptions{})
	c.stopAllControllers()
	var freeBytes atomic.Int64
	c.configs[0].Logger = log.newLogger()
	c.configs[0].ReadFreeBytes = func(string) (int64, bool) { return freeBytes.Load(), true }
	c.startAllControllers()
	waitUntil(t, func() bool {
		return len(log.findLines("waits for free space"))+len(log.findLines("controller started")) > 0
	})
	require.Empty(t, log.findLines("controller started"))

	freeBytes.Store(etcdmember.MinFreeBytes)
	c.connectKey(key, c.addresses...)
}

func TestEmptyControllerWaitsForTheSpaceOfTwoSegments(t *testing.T) {
	t.Parallel()
	c, log := startCluster(t, 1), new(logBuffer)
	c.wipeAllControllers()
	var freeBytes atomic.Int64
	freeBytes.Store(100 << 20)
	c.configs[0].Logger = log.newLogger()
	c.configs[0].ReadFreeBytes = func(string) (int64, bool) { return freeBytes.Load(), true }
	c.startAllControllers()
	waitUntil(t, func() bool { return len(log.findLines("needs 160 MiB"))+len(log.findLines("controller started")) > 0 })
	require.Empty(t, log.findLines("controller started"))

	freeBytes.Store(etcdmember.MinFreeBytesForNewLog)
	c.connectKey(c.secrets.AdminKey, c.addresses...)
}

func TestDirectoryIsNotOpenedAgainAfterAFailedStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.stopAllControllers()
	// etcd tests its directory by writing a file of this name.
	probePath := filepath.Join(etcdmember.GetEtcdDirectory(&c.configs[0].Config), "member", ".touch")
	require.NoError(t, os.Mkdir(probePath, 0o700))
	port, etcdConfig := c.openStoppedPeerPort(c.configs[0])
	defer port.Close()
	_, startErr := port.TryStartMember(t.Context(), *etcdConfig)
	require.Error(t, startErr)

	require.NoError(t, os.Remove(probePath))
	require.ErrorIs(t, getError(port.TryStartMember(t.Context(), *etcdConfig)), startErr)
}

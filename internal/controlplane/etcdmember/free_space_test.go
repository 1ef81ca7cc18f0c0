package etcdmember

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
)

func TestControllerOnAFullFilesystemDoesNotRequestARejoin(t *testing.T) {
	peers := &PeerPort{Config: &Config{
		DataDirectory: t.TempDir(), Peers: map[string]string{"first": "", "second": ""},
		ReadFreeBytes: func(string) (int64, bool) { return 0, true },
	}}
	require.ErrorIs(t, getError(peers.Rejoin(t.Context(), embed.Config{}, nil, ErrDamaged)), errFilesystemFull)
}

func TestFilesystemWithoutFreeInodesCountsAsFull(t *testing.T) {
	status := syscall.Statfs_t{Bsize: 4096, Frsize: 1, Bavail: MinFreeBytes}
	require.EqualValues(t, MinFreeBytes, countUsableBytes(&status))
	status.Files, status.Ffree = 1000, 1
	require.Zero(t, countUsableBytes(&status))
}

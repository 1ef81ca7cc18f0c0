package etcdmember

import (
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

package etcdmember

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestLargeTransactionCountsAsSeveralRaftEntries(t *testing.T) {
	t.Parallel()
	authority, err := security.GenerateAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(security.RoleController, 0, "only")
	require.NoError(t, err)
	address := fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1))
	config := Config{
		Name: "only", DataDirectory: t.TempDir(), AdvertiseAddress: address, Peers: map[string]string{"only": address}, Logger: discardLogger,
	}
	etcdConfig, err := NewEtcdConfig(config, credentials)
	require.NoError(t, err)
	member, err := startEtcd(etcdConfig, &config, nil)
	require.NoError(t, err)
	defer member.Close()
	stored := NewMirror(member)
	stateWriter := NewWriter(stored, security.GenerateAccessKey(), func(context.Context) wire.Version { return 0 })
	ctx, cancel := context.WithCancel(t.Context())
	var tasks errgroup.Group
	defer func() {
		cancel()
		require.ErrorIs(t, tasks.Wait(), context.Canceled)
	}()
	tasks.Go(func() error { return stored.run(ctx) })
	tasks.Go(func() error { return stateWriter.Run(ctx) })
	waitUntil(t, func() bool { return stored.getRevision() > 0 })

	const expectedEntryCount = 8
	firstIndex, firstRevision := member.Etcd.Server.CommittedIndex(), stored.getRevision()
	// The second write begins after the padding of the first.
	for _, nameLength := range []int{expectedEntryCount * raftEntryBytes, 1} {
		record := state.NewKeyRecord(security.GenerateAccessKey(), api.KeyOptions{Name: strings.Repeat("a", nameLength)})
		require.NoError(t, stateWriter.Write(ctx, func(pending *state.Transaction) error {
			pending.Keys.Put(record.ID, record)
			return nil
		}))
	}
	require.Greater(t, member.Etcd.Server.CommittedIndex(), firstIndex+expectedEntryCount)
	require.Equal(t, firstRevision+2, stored.getRevision())
}

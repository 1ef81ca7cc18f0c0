package etcdmember

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestMemberWhoseDiskHangsRefusesRequests(t *testing.T) {
	t.Parallel()
	authority, err := security.GenerateAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(security.RoleController, 0, "a")
	require.NoError(t, err)
	config := Config{
		Name: "a", DataDirectory: t.TempDir(), Peers: map[string]string{"a": "127.0.0.1:1"}, AdvertiseAddress: "127.0.0.1:2",
		Logger: slog.New(slog.DiscardHandler),
	}
	etcdConfig, err := NewEtcdConfig(config, credentials)
	require.NoError(t, err)
	member, err := startEtcd(etcdConfig, &config, nil)
	require.NoError(t, err)
	defer member.Etcd.Close()
	<-member.Etcd.Server.ReadyNotify()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _ = member.monitorProgress(ctx) }()
	require.NoError(t, member.checkQuorum())

	// A commit of the database holds this lock during its sync.
	transaction := member.Etcd.Server.Backend().BatchTx()
	transaction.LockOutsideApply()
	go func() { _, _ = member.client.Put(ctx, "key", "value") }()
	assert.Eventually(t, func() bool { return errors.Is(member.checkQuorum(), api.ErrUnavailable) }, time.Minute, 50*time.Millisecond)
	transaction.Unlock()
	require.Eventually(t, func() bool { return member.checkQuorum() == nil }, time.Minute, 50*time.Millisecond)
}

//go:build linux

package farms

import (
	"log/slog"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/mount/job"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestMain(m *testing.M) {
	if os.Args[0] == job.SupervisorName {
		job.Supervise(os.Args[1:])
		return
	}
	m.Run()
}

// interceptingTransport calls beforeWrite before each message that begins a commit.
type interceptingTransport struct {
	wire.Transport
	beforeWrite func()
}

func (i interceptingTransport) Call(
	node cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error),
) {
	switch request.(type) {
	case *wire.Prepare, *wire.Accept:
		i.beforeWrite()
	}
	i.Transport.Call(node, class, request, reply, done)
}

type discardedProgress struct{}

func (discardedProgress) Write(data []byte) (int, error) { return len(data), nil }
func (discardedProgress) AddTotal(_, _ int64)            {}
func (discardedProgress) AddDone(_, _ int64)             {}

// testSaveJustBeforeCommit adds a file to a removed directory after the job has listed that for the last time.
// It runs the job in this process, so no other test may start a process meanwhile.
func testSaveJustBeforeCommit(t *testing.T, f *fixture) {
	skipUnless(t, checkNamespaces())
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{LastWriterWins: new(true)}))
	f.putFiles(map[string]string{"tree/old": ""})
	connection, directory := f.Cluster.NewClient(), t.TempDir()
	saveOnce := sync.OnceFunc(func() {
		_, err := f.PutBytes(t.Context(), "tree/new", []byte("colleague"), client.PutOptions{})
		assert.NoError(t, err)
	})
	(*engine.Engine)(connection).WrapTransports(
		func(nodes wire.Transport) wire.Transport { return interceptingTransport{nodes, saveOnce} },
		func(gateways router.GatewayCaller) router.GatewayCaller { return gateways })
	_, err := job.Run(t.Context(), connection, job.Config{
		Allocation: f.GetName(), Directory: directory, Command: []string{"rm", "-r", directory + "/tree"},
		CacheDirectory: f.cacheDirectory, Timeout: clustertest.ConvergenceTimeout, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		StartProgress: func() job.Progress { return discardedProgress{} },
	})
	require.ErrorIs(t, err, client.ErrConflict)
	require.ErrorContains(t, err, `"tree/new"`)
	require.Len(t, f.listFiles(), 2)
}

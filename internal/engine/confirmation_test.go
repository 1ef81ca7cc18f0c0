package engine_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestCopyCommitsOnlyConfirmedContent(t *testing.T) {
	t.Parallel()
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	f.Cluster.MustRun("repair", "pause")
	f.Cluster.Kill("node-0", "node-1", "node-2")
	begun, err := f.BeginWrite(t.Context())
	require.NoError(t, err)
	lost := f.PutFile("lost", clienttest.MakeContent("lost", clienttest.StagedSize))
	f.Cluster.Start("node-0", "node-1", "node-2")
	f.Cluster.WaitReady("node-0", "node-1", "node-2")
	f.Cluster.Kill("node-3", "node-4")
	f.PutFile("source", []byte("source"))
	target := f.PutFile("target", []byte("target"))
	require.NoError(t, f.GetHandle().BeginCall().ConfirmFile(t.Context(), "target", target.Version))
	require.ErrorIs(t, f.GetHandle().BeginCall().ConfirmFile(t.Context(), "lost", lost.Version), client.ErrOutcomeUnknown)

	isRepeated, err := f.GetHandle().CopyWithHook(t.Context(), "source", "target", sync.OnceFunc(func() {
		_, err := f.Rename(t.Context(), "lost", "source", client.RenameOptions{})
		require.NoError(t, err)
	}))
	require.NoError(t, err)
	require.True(t, isRepeated)
	f.RequireFile("target", []byte("target"))

	isRepeated, err = f.GetHandle().CopyWithHook(t.Context(), "target", "copy", sync.OnceFunc(func() { f.PutFile("target", []byte("newer")) }))
	require.NoError(t, err)
	require.False(t, isRepeated, "a put confirms its own content")
	f.RequireFile("copy", []byte("newer"))

	// The unreadable file is at "source" by now. Without a conflict check, a slow put of equal content must not read it.
	settings := history.SettingsUpdate{LastWriterWins: new(true)}
	require.NoError(t, f.GetHandle().CommitChange(t.Context(), history.Change{Kind: history.ChangeSettings, Settings: settings}))
	content := clienttest.MakeContent("lost", clienttest.StagedSize)
	_, err = begun.PutBytes(t.Context(), "source", content, client.PutOptions{})
	require.NoError(t, err)
	f.RequireFile("source", content)
}

func TestConfirmFileReadsReplacedVersionFromHistory(t *testing.T) {
	t.Parallel()
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	confirmVersion := func(version uint64) error { return f.GetHandle().BeginCall().ConfirmFile(t.Context(), "file", version) }
	replaced := f.PutFile("file", clienttest.MakeContent("replaced", clienttest.StagedSize))
	current := f.PutFile("file", []byte("current"))
	require.NoError(t, confirmVersion(replaced.Version))

	f.PutFile("other", nil)
	pruneHistory(t, f)
	require.NoError(t, confirmVersion(current.Version))
	require.ErrorIs(t, confirmVersion(replaced.Version), engine.ErrFileReplaced)
}

// Each lost ballot and each failed home costs these writes a new confirmation.
func TestContendingUploadsAndCopiesSurviveFailedGateways(t *testing.T) {
	t.Parallel()
	const clientCount, writeCount = 6, 12
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1, Gateways: 2}), "film")
	content, ifAbsent := clienttest.MakeContent("content", erasure.InlineLimit+1), client.Condition{IfAbsent: true}
	var group errgroup.Group
	for clientIndex := range clientCount {
		allocation := f.OpenOtherHandle()
		group.Go(func() (err error) {
			for writeIndex := 0; writeIndex < writeCount && err == nil; writeIndex++ {
				if clientIndex == 0 && writeIndex == writeCount/2 {
					f.Cluster.Pause("gateway-0")
					f.Cluster.Kill("gateway-1")
				}
				// A write that applied twice would fail its own condition.
				path := fmt.Sprint(clientIndex, "/", writeIndex)
				_, err = allocation.PutBytes(t.Context(), path, content, client.PutOptions{Condition: ifAbsent})
				if err == nil {
					_, err = allocation.Copy(t.Context(), path, path+".copy", client.CopyOptions{Target: ifAbsent})
				}
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	summary, err := f.GetSummary(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 2*clientCount*writeCount, summary.FileCount)
}

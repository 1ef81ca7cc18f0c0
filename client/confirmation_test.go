package client_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestCopyCommitsOnlyConfirmedContent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	f.cluster.MustRun("repair", "pause")
	f.cluster.Kill("node-0", "node-1", "node-2")
	f.putFile("lost", makeContent("lost", stagedSize))
	f.cluster.Start("node-0", "node-1", "node-2")
	f.cluster.Kill("node-3", "node-4")
	f.putFile("source", []byte("source"))
	f.putFile("target", []byte("target"))

	isRepeated, err := f.CopyWithHook(t.Context(), "source", "target", sync.OnceFunc(func() {
		_, err := f.Rename(t.Context(), "lost", "source", client.RenameOptions{})
		require.NoError(t, err)
	}))
	require.NoError(t, err)
	require.True(t, isRepeated)
	f.requireFile("target", []byte("target"))

	isRepeated, err = f.CopyWithHook(t.Context(), "target", "copy", sync.OnceFunc(func() { f.putFile("target", []byte("newer")) }))
	require.NoError(t, err)
	require.False(t, isRepeated, "a put confirms its own content")
	f.requireFile("copy", []byte("newer"))
}

// Each lost ballot and each failed home costs these writes a new confirmation.
func TestContendingUploadsAndCopiesSurviveFailedGateways(t *testing.T) {
	t.Parallel()
	const clientCount, writeCount = 6, 12
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1, Gateways: 2}), "film")
	content, ifAbsent := makeContent("content", erasure.InlineLimit+1), client.Condition{IfAbsent: true}
	var group errgroup.Group
	for clientIndex := range clientCount {
		allocation := f.openOtherHandle()
		group.Go(func() (err error) {
			for writeIndex := 0; writeIndex < writeCount && err == nil; writeIndex++ {
				if clientIndex == 0 && writeIndex == writeCount/2 {
					f.cluster.Pause("gateway-0")
					f.cluster.Kill("gateway-1")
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

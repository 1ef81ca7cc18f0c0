package client_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/devcluster/clustertest"
)

func TestCopyCommitsOnlyTheSourceThatItConfirmed(t *testing.T) {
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

	// A source that changes during some of the copies fails none of them.
	const writeCount = 20
	f.putFile("source", []byte("source"))
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for i := 0; i < writeCount && err == nil; i++ {
			_, err = f.PutBytes(t.Context(), "source", fmt.Append(nil, i), client.PutOptions{})
		}
		return err
	})
	for range writeCount {
		_, err := f.Copy(t.Context(), "source", "target", client.CopyOptions{})
		require.NoError(t, err)
	}
	require.NoError(t, writer.Wait())
}

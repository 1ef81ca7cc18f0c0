package client_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/devcluster/clustertest"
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

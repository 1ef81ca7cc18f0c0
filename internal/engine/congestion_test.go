package engine_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func isStaged(f *clienttest.Fixture, path string) bool {
	f.T.Helper()
	isStaged, err := f.GetHandle().IsStaged(f.T.Context(), path)
	require.NoError(f.T, err)
	return isStaged
}

// congestHome sends one burst of the largest inline files while the home briefly has no quorum. The writes
// then accumulate as behind a full link. On loopback, the nodes can otherwise be as fast as the home.
func congestHome(f *clienttest.Fixture) {
	const pauseDuration = 250 * time.Millisecond
	nodes := []string{"node-0", "node-1", "node-2", "node-3"}
	var group errgroup.Group
	content := clienttest.MakeContent("burst", erasure.InlineLimit)
	f.Cluster.Pause(nodes...)
	for index := range 32 {
		group.Go(func() error {
			_, err := f.PutBytes(f.T.Context(), fmt.Sprint("burst-", index), content, client.PutOptions{})
			return err
		})
	}
	time.Sleep(pauseDuration)
	f.Cluster.Resume(nodes...)
	require.NoError(f.T, group.Wait())
}

func TestCongestedHomeMakesTheClientStageFiles(t *testing.T) {
	t.Parallel()
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	f.GetHandle().ForwardAllWrites()
	content := clienttest.MakeContent("content", router.MinCongestedStagingBytes)
	// The second write follows a reply of the idle home.
	for range 2 {
		f.PutFile("bytes", content)
		require.False(t, isStaged(f, "bytes"))
	}

	for deadline := time.Now().Add(clustertest.ConvergenceTimeout); !isStaged(f, "bytes") || !isStaged(f, "stream"); {
		require.True(t, time.Now().Before(deadline), "no burst made the client stage a file")
		congestHome(f)
		f.PutFile("small", content[1:])
		f.PutFile("bytes", content)
		_, err := f.Put(t.Context(), "stream", bytes.NewReader(content), client.PutOptions{})
		require.NoError(t, err)
	}
	require.False(t, isStaged(f, "small"))
	_, err := f.PutBytes(t.Context(), "bytes", clienttest.MakeContent("other", len(content)), client.PutOptions{
		Condition: client.Condition{IfAbsent: true},
	})
	require.ErrorIs(t, err, client.ErrConditionFailed)
	for _, path := range []string{"bytes", "stream"} {
		require.Equal(t, fmt.Sprintf("%x", md5.Sum(content)), f.RequireFile(path, content).ETag)
	}
}

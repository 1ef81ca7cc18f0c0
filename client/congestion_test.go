package client_test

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
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func (f *fixture) isStaged(path string) bool {
	f.t.Helper()
	isStaged, err := f.IsStaged(f.t.Context(), path)
	require.NoError(f.t, err)
	return isStaged
}

// congestHome sends one burst of the largest inline files while the home briefly has no quorum. The writes
// then accumulate as behind a full link. On loopback, the nodes can otherwise be as fast as the home.
func (f *fixture) congestHome() {
	const pauseDuration = 250 * time.Millisecond
	nodes := []string{"node-0", "node-1", "node-2", "node-3"}
	var group errgroup.Group
	content := makeContent("burst", erasure.InlineLimit)
	f.cluster.Pause(nodes...)
	for index := range 32 {
		group.Go(func() error {
			_, err := f.PutBytes(f.t.Context(), fmt.Sprint("burst-", index), content, client.PutOptions{})
			return err
		})
	}
	time.Sleep(pauseDuration)
	f.cluster.Resume(nodes...)
	require.NoError(f.t, group.Wait())
}

func TestCongestedHomeMakesTheClientStageFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	f.ForwardAllWrites()
	content := makeContent("content", router.MinCongestedStagingBytes)
	// The second write follows a reply of the idle home.
	for range 2 {
		f.putFile("bytes", content)
		require.False(t, f.isStaged("bytes"))
	}

	for deadline := time.Now().Add(clustertest.ConvergenceTimeout); !f.isStaged("bytes") || !f.isStaged("stream"); {
		require.True(t, time.Now().Before(deadline), "no burst made the client stage a file")
		f.congestHome()
		f.putFile("small", content[1:])
		f.putFile("bytes", content)
		_, err := f.Put(t.Context(), "stream", bytes.NewReader(content), client.PutOptions{})
		require.NoError(t, err)
	}
	require.False(t, f.isStaged("small"))
	_, err := f.PutBytes(t.Context(), "bytes", makeContent("other", len(content)), client.PutOptions{Condition: client.Condition{IfAbsent: true}})
	require.ErrorIs(t, err, client.ErrConditionFailed)
	for _, path := range []string{"bytes", "stream"} {
		require.Equal(t, fmt.Sprintf("%x", md5.Sum(content)), f.requireFile(path, content).ETag)
	}
}

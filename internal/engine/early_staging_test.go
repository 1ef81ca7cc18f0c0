package engine_test

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// newFixtureWithLateReads returns a client that has used its allocation. Its next read follows the staging of stripe, and beforeRead.
func newFixtureWithLateReads(t *testing.T, c *clustertest.Cluster, name string, stripe uint32, beforeRead func()) *clienttest.Fixture {
	f := clienttest.NewFixture(t, c, name)
	unstaged, markStaged := context.WithTimeout(t.Context(), 10*time.Second)
	t.Cleanup(markStaged)
	var isGated atomic.Bool
	f.GetHandle().ObserveRequests(func(request wire.Request) {
		if stage, isStage := request.(*wire.Stage); isStage && stage.Address.Stripe == stripe {
			markStaged()
		}
		if request.GetKind() == wire.KindRead && isGated.Swap(false) {
			<-unstaged.Done()
			assert.ErrorIs(t, unstaged.Err(), context.Canceled)
			beforeRead()
		}
	})
	f.PutFile("frame", []byte("earlier"))
	isGated.Store(true)
	return f
}

func TestStagingDoesNotWaitForTheBaseVersion(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	frame := clienttest.MakeContent("frame", 8<<20)
	lastStripe := erasure.CountStripes(int64(len(frame))) - 1
	putStream := func(f *clienttest.Fixture, content []byte, options client.PutOptions) error {
		_, err := f.Put(t.Context(), "frame", io.MultiReader(bytes.NewReader(content)), options)
		return err
	}
	t.Run("overlapping-save", func(t *testing.T) {
		f := newFixtureWithLateReads(t, c, "overlapping", lastStripe, func() {})
		require.ErrorIs(t, putStream(f, frame, client.PutOptions{BeforeCommit: func(*client.Content) error {
			_, err := f.OpenOtherHandle().PutBytes(t.Context(), "frame", []byte("other"), client.PutOptions{})
			return err
		}}), client.ErrConcurrentWrite)
		require.NoError(t, putStream(f, frame, client.PutOptions{}))
		f.RequireFile("frame", frame)
	})
	for name, content := range map[string][]byte{"recreated-frame": frame, "recreated-stream": bytes.Repeat(frame, 3)} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithLateReads(t, c, name, lastStripe, func() {
				assert.Zero(t, c.Run("allocation", "delete", "--force", name).ExitCode)
				assert.Zero(t, c.Run("allocation", "create", name).ExitCode)
			})
			require.NoError(t, putStream(f, content, client.PutOptions{}))
			f.RequireFile("frame", content)
		})
	}
}

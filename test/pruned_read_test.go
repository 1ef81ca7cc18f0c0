package test

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// pausableContext blocks each call that polls it while pause is locked.
type pausableContext struct {
	context.Context
	pause sync.RWMutex
}

func (c *pausableContext) Done() <-chan struct{} {
	c.pause.RLock()
	defer c.pause.RUnlock()
	return c.Context.Done()
}

// A read of the current file must not report it absent if the content is overwritten and pruned during the download.
func TestFileThatIsPrunedDuringAReadIsNotReportedAbsent(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := createAllocation(t, c, "film")
	c.MustRun("allocation", "set", "film", "--retention=0", "--force")
	putFile(t, allocation, "frame", makeContent("frame", stagedSize))
	opened, err := allocation.Open(t.Context(), "frame")
	require.NoError(t, err)
	openedInFS, err := allocation.FS(t.Context()).Open("frame")
	require.NoError(t, err)

	pausable, other := &pausableContext{Context: t.Context()}, c.NewClient().Allocation("film")
	goReader := frontend{name: "go", get: func(path string) ([]byte, error) {
		content, _, err := other.Get(pausable, path)
		return content, err
	}}
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, reader := range []frontend{goReader, newS3Frontend(t, c, "film", 0)} {
		var readCount atomic.Int64
		for range 16 {
			readers.Go(func() {
				for ; ctx.Err() == nil; readCount.Add(1) {
					_, err := reader.get("frame")
					assert.NotErrorIs(t, err, client.ErrNotFound, reader.name)
				}
			})
		}
		waitUntilTrue(t, "the readers are running", func() bool { return readCount.Load() > 32 })
	}
	c.Pause("gateway-0")
	defer c.Resume("gateway-0")
	pausable.pause.Lock()
	defer pausable.pause.Unlock()
	putFile(t, allocation, "frame", []byte("current"))
	waitUntilTrue(t, "the first version is pruned", func() bool {
		_, err := opened.WriteRangeTo(io.Discard, stagedSize-1, 1)
		assert.NotErrorIs(t, err, client.ErrNotFound)
		return errors.Is(err, client.ErrVersionPruned)
	})
	_, err = openedInFS.(io.ReaderAt).ReadAt(make([]byte, 1), stagedSize-1)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotErrorIs(t, err, client.ErrNotFound)
}

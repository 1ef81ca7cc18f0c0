package test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// The sixth member completes the read that precedes an upload, but no write ever has a quorum.
func TestUploadSharesItsTimeoutWithAStalledRead(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation, content := createAllocation(t, c, "film"), makeContent("content", erasure.InlineLimit+1)
	library, gateway := newGoFrontend(t, c, "film"), newS3Frontend(t, c, "film", 0)
	uploads := map[string]func() error{
		"Go": func() error { return library.put("go", content, false) },
		"S3": func() error { return gateway.put("s3", content, false) },
		"batch": func() error {
			batch := allocation.NewBatch()
			defer batch.Abort()
			return batch.Put(t.Context(), "batch", bytes.NewReader(content), client.PutOptions{})
		},
	}
	for name, upload := range uploads {
		require.NoError(t, upload(), name)
	}
	version := waitUntilConverged(t, allocation, uint64(len(uploads)))
	uploads["restore"] = func() error {
		_, err := allocation.Restore(t.Context(), "go", version)
		return err
	}

	members := getMembers(t, allocation)
	c.Pause(members[:5]...)
	defer c.Resume(members[:4]...)
	var group sync.WaitGroup
	for name, upload := range uploads {
		group.Go(func() {
			start := time.Now()
			assert.ErrorIs(t, upload(), client.ErrUnavailable, name)
			assert.Less(t, time.Since(start), 5*time.Second, name)
		})
	}
	time.Sleep(3 * time.Second)
	c.Resume(members[4])
	group.Wait()
}

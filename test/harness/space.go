package harness

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// LargeFileSize gives each node 4 MiB, which is well above MaxIdleSegmentBytes.
const LargeFileSize = 24 << 20

// MaxIdleSegmentBytes covers the dead bytes that a store does not compact: 1 MiB in its active segment, and 1 MiB in the others.
const MaxIdleSegmentBytes = 2 << 20

// MeasureSegments omits the zeros with which a store preallocates its log.
func MeasureSegments(c *clustertest.Cluster, node string) (byteCount int64) {
	directory := filepath.Join(c.GetProcess(node).DataDirectory, "store", "segments")
	// A segment may be removed during the walk.
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if content, err := os.ReadFile(path); err == nil {
			byteCount += int64(len(bytes.TrimRight(content, "\x00")))
		}
		return nil
	})
	return byteCount
}

// WaitUntilSegmentsAreFreed returns once each of nodes stores less than MaxIdleSegmentBytes.
func WaitUntilSegmentsAreFreed(t *testing.T, c *clustertest.Cluster, nodes []string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for _, node := range nodes {
			require.Less(collect, MeasureSegments(c, node), int64(MaxIdleSegmentBytes), node)
		}
	}, clustertest.ConvergenceTimeout, PollInterval)
}

// ListCollectorChanges returns the kinds of the collector's changes in the retained history.
func ListCollectorChanges(t *testing.T, allocation *client.Allocation) (kinds []string) {
	t.Helper()
	for record, err := range allocation.Log(t.Context()) {
		require.NoError(t, err)
		for _, operation := range record.Operations {
			if operation.Author == gc.Author {
				kinds = append(kinds, operation.Changes[0].Kind)
			}
		}
	}
	return kinds
}

// FillAllocation saves files of size until the nodes refuse one, and returns their paths, each of which is its content's seed.
func FillAllocation(t *testing.T, allocation *client.Allocation, size int64) (paths []string) {
	t.Helper()
	const maxFileCount = 10_000
	version, err := allocation.GetVersion(t.Context())
	require.NoError(t, err)
	for index := range maxFileCount {
		path := fmt.Sprint(version, "-", index)
		if _, err := allocation.PutBytes(t.Context(), path, MakeContent(path, size), client.PutOptions{}); err != nil {
			require.ErrorIs(t, err, client.ErrNoSpace)
			return paths
		}
		paths = append(paths, path)
	}
	require.FailNow(t, "no write was refused")
	return nil
}

package filesync

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// See journal/bugs/open-truncated-time-is-a-conflict.md.
func TestKnownBugEditInTheSecondOfItsFetchIsAConflictAfterTar(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Controllers: 1})
	f := &treeFixture{t, clienttest.NewFixture(t, cluster, "film").Allocation, t.TempDir()}
	f.storeFiles("original", "scene")
	beforeFetch, err := os.Stat(f.directory)
	require.NoError(t, err)
	f.transferTree(plan.Policy{}, nil)
	f.writeFiles("edit", "scene")
	copied := f.copyTo(t.TempDir())
	// The default format of GNU tar stores whole seconds, which gives this time to an edit in the second of the fetch.
	extractedTime := beforeFetch.ModTime().Truncate(time.Second)
	require.NoError(t, os.Chtimes(filepath.Join(copied.directory, "scene"), extractedTime, extractedTime))
	require.Equal(t, 1, copied.transferTree(plan.Policy{IsUpload: true}, nil), "the bug is fixed: remove the known issue")
	f.requireStored("scene", "original")
}

package filesync

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// See journal/bugs/upload-restored-unmarked-directory.md.
func TestKnownBugUploadRestoresAnUnmarkedDirectoryThatBothSidesEmptied(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Controllers: 1})
	f := &treeFixture{t, clienttest.NewFixture(t, cluster, "film").Allocation, t.TempDir()}
	f.storeFiles("stored", "shots/frame", "notes")
	f.transferTree(plan.Policy{}, nil)
	f.deleteStored("shots/frame")
	require.NoError(t, os.Remove(filepath.Join(f.directory, "shots/frame")))
	require.Zero(t, f.transferTree(plan.Policy{Delete: true}, nil))
	require.Zero(t, f.transferTree(plan.Policy{IsUpload: true}, nil))
	_, err := f.allocation.Stat(t.Context(), "tree/shots/")
	require.NoError(t, err, "the bug is fixed: remove the known issue")
}

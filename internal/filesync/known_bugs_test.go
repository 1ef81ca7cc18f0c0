package filesync

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestKnownBugForcedUploadReplacesSaveMadeAfterItsStart(t *testing.T) {
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "scene"), []byte("forced"), 0o644))
	var saved client.WriteResult
	// The upload reports its total after the listing, and before its first write.
	saveFile := sync.OnceFunc(func() {
		var err error
		saved, err = f.PutBytes(t.Context(), "tree/scene", []byte("later"), client.PutOptions{})
		require.NoError(t, err)
	})
	summary, err := runTransfer(t.Context(), f.Allocation, directory, "tree", Options{
		Policy: plan.Policy{IsUpload: true, Force: true}, IsRecursive: true, Progress: &testProgress{t.Logf, func() {}, saveFile},
	})
	require.NoError(t, err)
	require.NotZero(t, saved.Version)
	require.Zero(t, summary.ConflictCount, "the bug no longer shows")
	info, err := f.Stat(t.Context(), "tree/scene")
	require.NoError(t, err)
	require.Greater(t, info.Version, saved.Version)
	t.Skip("known bug: put -r --force begins the conflict check of each file with its upload, and not with the command")
}

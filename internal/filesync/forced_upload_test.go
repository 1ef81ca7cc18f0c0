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

func TestForcedUploadKeepsSavesMadeAfterItsStart(t *testing.T) {
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	directory := t.TempDir()
	saveFiles := func(content string, names ...string) {
		for _, name := range names {
			_, err := f.PutBytes(t.Context(), "tree/"+name, []byte(content), client.PutOptions{})
			require.NoError(t, err)
		}
	}
	saveFiles("earlier", "scene", "model", "notes", "draft")
	for _, name := range []string{"scene", "model"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("forced"), 0o644))
	}
	// The upload reports its total after the listing, and before its first write.
	saveLater := sync.OnceFunc(func() { saveFiles("later", "scene", "notes") })
	summary, err := runTransfer(t.Context(), f.Allocation, directory, "tree", Options{
		Policy: plan.Policy{IsUpload: true, Force: true, Delete: true}, IsRecursive: true, Progress: &testProgress{t.Logf, func() {}, saveLater},
	})
	require.NoError(t, err)
	require.Equal(t, 2, summary.ConflictCount)
	for name, expected := range map[string]string{"scene": "later", "notes": "later", "model": "forced"} {
		content, _, err := f.Get(t.Context(), "tree/"+name)
		require.NoError(t, err)
		require.Equal(t, expected, string(content), name)
	}
	_, err = f.Stat(t.Context(), "tree/draft")
	require.ErrorIs(t, err, client.ErrNotFound)
}

package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

func TestKnownBugClockThatIsAheadHidesAnUnrecordedDownload(t *testing.T) {
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	w := &workingCopy{allocation: f.Allocation}
	storeContent := func(content string) *workingcopy.File {
		f.PutFile("scene", []byte(content))
		info, err := f.Stat(t.Context(), "scene")
		require.NoError(t, err)
		return w.newStoredFile(&info)
	}
	recorded := storeContent("original").Stored
	storeContent("withdrawn") // The local file is an unrecorded download of this version.
	_, err := f.Delete(t.Context(), "scene", client.DeleteOptions{})
	require.NoError(t, err)
	file := storeContent("original")
	file.Base = &workingcopy.Base{Version: recorded.Version, ETag: recorded.ETag}
	for _, clockOffset := range []int64{-1, 1} {
		file.Local = &workingcopy.Local{ChangeTime: file.Stored.WriteTime + clockOffset}
		hasEdit, err := w.findIntermediateEdit(t.Context(), file)
		require.NoError(t, err)
		require.Equal(t, clockOffset < 0, hasEdit, "the bug no longer shows")
	}
	t.Skip("known bug: the download seems later than the restore, so put -r stores it as an edit")
}

//go:build linux

package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func TestSpreadFileIsSavedAndChangedInPlace(t *testing.T) {
	f := newFixture(t, startCluster(t))
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Placement: new(client.PlacementSpread)}))
	content := makeText("spread", 3<<20)
	waitUntil(t, func() bool {
		inspection, err := f.Inspect(t.Context())
		return err == nil && len(inspection.DataGroups) > 0
	})
	waitUntil(t, func() bool {
		saveErr := os.WriteFile(f.first.getPath("file"), []byte(content), 0o600)
		summary, err := f.GetSummary(t.Context())
		return saveErr == nil && err == nil && summary.SpreadByteCount > 0
	})
	f.second.requireFile("file", content)

	patch, file := makeText("patch", 1<<20), f.second.openFile("file", os.O_WRONLY)
	writeTextAt(t, file, patch, 1000)
	require.NoError(t, file.Close())
	f.first.requireFile("file", content[:1000]+patch+content[1000+len(patch):])
}

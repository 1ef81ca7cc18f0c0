//go:build linux

package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

// enableSpreading returns once the allocation has a data group, with the result of readDataVersion.
func (f *fixture) enableSpreading() (dataVersion uint64) {
	require.NoError(f.T, f.UpdateSettings(f.T.Context(), client.SettingsUpdate{Placement: new(client.PlacementSpread)}))
	waitUntil(f.T, func() bool {
		dataVersion = f.readDataVersion()
		return dataVersion > 0
	})
	return dataVersion
}

// readDataVersion returns the sum of the versions of the data allocations, or 0 after an error.
func (f *fixture) readDataVersion() (sum uint64) {
	inspection, err := f.Inspect(f.T.Context())
	if err != nil {
		return 0
	}
	for _, group := range inspection.DataGroups {
		var version uint64
		for _, member := range group.Members {
			version = max(version, member.Version)
		}
		sum += version
	}
	return sum
}

// testExpiredSpreadUpload stores nothing before, so the next version of a data allocation is the abort of a blob.
func testExpiredSpreadUpload(_ *testing.T, f *fixture) {
	initialVersion := f.enableSpreading()
	f.first = f.startMount(f.GetName())
	// The blobs stay in the own group if no range opens in time.
	f.saveWithSuspendedMount(func() bool { return f.readDataVersion() > initialVersion || f.hasAbortedBlob() })
}

func TestSpreadFileIsSavedAndChangedInPlace(t *testing.T) {
	f := newFixture(t, startCluster(t))
	f.enableSpreading()
	content := makeText("spread", 3<<20)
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

package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// compareHiddenBlobs requires that each blob is hidden from no version that uses it, and from the head if only earlier ones do.
func compareHiddenBlobs(t *testing.T, compared comparedVersion) {
	if compared.state.Deleted {
		return
	}
	head := compared.state.Head.Version
	lastVersions := map[cluster.UniqueID]uint64{}
	for reference := range ScanReferences(compared.reader, testAllocation, nil) {
		version := head
		if reference.Kind == ReferenceSuperseded {
			version = parseSupersedingVersion(reference.Key) - 1
		}
		for _, extent := range reference.Extents {
			lastVersions[extent.Blob.ID] = max(lastVersions[extent.Blob.ID], version)
		}
	}
	for blob, version := range lastVersions {
		require.False(t, IsBlobHidden(compared.reader, testAllocation, blob, version), "blob %v, version %d", blob, version)
		if version < head && blob.IsGuessable() {
			require.True(t, IsBlobHidden(compared.reader, testAllocation, blob, head), "blob %v, version %d", blob, version)
		}
	}
}

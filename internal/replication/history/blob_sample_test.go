package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestBlobSampleIsBoundedAndCountsItsBlobsExactly(t *testing.T) {
	const blobCount, sharingInterval = 3 * maxSampledReferences, 100
	sample := &blobSample{seed: 1}
	for _, step := range []uint64{1, sharingInterval} {
		for sequence := uint64(0); sequence < blobCount; sequence += step {
			sample.addReference(cluster.UniqueID{Origin: 1, Sequence: sequence})
		}
	}
	require.LessOrEqual(t, len(sample.blobs), maxSampledReferences)
	expectedCount := int64(0)
	for sequence := uint64(0); sequence < blobCount; sequence += sharingInterval {
		if sample.hasBlob(cluster.UniqueID{Origin: 1, Sequence: sequence}) {
			expectedCount++
		}
	}
	require.Greater(t, expectedCount, int64(blobCount/sharingInterval/8))
	require.Equal(t, expectedCount, sample.countRepetitions())
}

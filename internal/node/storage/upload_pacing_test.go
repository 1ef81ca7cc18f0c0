package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUploadShareShrinksOnlyWhileSmallWritesAreFrequent(t *testing.T) {
	var credit uploadCredit
	observeWrites := func(count, size int) {
		for range count {
			credit.observeWrite(size)
		}
	}
	observeWrites(100, bulkSize)
	observeWrites(3, 100)
	require.Equal(t, maxUploadShare, credit.getShare())
	for range 10 {
		observeWrites(2, bulkSize)
		observeWrites(1, 100)
	}
	require.Equal(t, minUploadShare, credit.getShare())
	observeWrites(2*maxUploadShare/bulkSize, bulkSize)
	require.Equal(t, maxUploadShare, credit.getShare())
}

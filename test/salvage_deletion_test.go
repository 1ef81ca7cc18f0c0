package test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/node/storage"
)

func TestSetAsideStoreWithCorruptGroupIDIsDeleted(t *testing.T) {
	t.Parallel()
	const name = "node-0"
	c := startMembershipCluster(t, 10, time.Hour)
	putFile(t, createAllocation(t, c, "film"), "file", makeContent("file", inlineSize))
	var fragmentKey []byte
	waitUntilTrue(t, "the log of "+name+" has a fragment", func() bool {
		segments, err := storage.ListSegmentFiles(getStorePath(c, name))
		require.NoError(t, err)
		for _, segment := range segments {
			segment.ScanFragments(func(key, _ []byte, isFrameValid bool) {
				if isFrameValid {
					fragmentKey = bytes.Clone(key)
				}
			})
		}
		return fragmentKey != nil
	})
	c.Kill(name)
	// The group ID follows the byte of the key space.
	invertStoredByte(t, c, name, fragmentKey[1:])
	damageFiles(t, getStorePath(c, name), "/FORMAT")
	c.Start(name)
	waitUntilTrue(t, "the damaged store is deleted", func() bool {
		return countLogMatches(t, c, name, "deleted a store that was set aside") > 0
	})
	require.Empty(t, listSetAsideStores(t, c))
}

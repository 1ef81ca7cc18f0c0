package stores

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/node/storage"
	"github.com/picoleta/ostraka/test/harness"
)

func TestSetAsideStoreWithCorruptGroupIDIsDeleted(t *testing.T) {
	t.Parallel()
	const name = "node-0"
	c := harness.StartMembershipCluster(t, 10, time.Hour)
	harness.PutFile(t, harness.CreateAllocation(t, c, "film"), "file", harness.MakeContent("file", harness.InlineSize))
	var fragmentKey []byte
	harness.WaitUntilTrue(t, "the log of "+name+" has a fragment", func() bool {
		segments, err := storage.ListSegmentFiles(harness.GetStorePath(c, name))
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
	harness.DamageFiles(t, harness.GetStorePath(c, name), "/FORMAT")
	c.Start(name)
	harness.WaitUntilTrue(t, "the damaged store is deleted", func() bool {
		return harness.CountLogMatches(t, c, name, "deleted a store that was set aside") > 0
	})
	require.Empty(t, listSetAsideStores(t, c))
}

package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
)

func TestRepeatedCompletionFollowsEqualReplacements(t *testing.T) {
	for lastDigests, expected := range map[string]error{"third second own": nil, "unrelated": engine.ErrFileReplaced} {
		digestsByVersion, currentVersion := []string{"own", "second own", lastDigests}, uint64(0)
		statFile := func() (client.FileInfo, error) {
			attributes := map[string]string{completionAttribute: digestsByVersion[currentVersion]}
			return client.FileInfo{Version: currentVersion, Attributes: attributes}, nil
		}
		_, err := confirmEarlierCompletion("own", client.ErrUploadNotFound, statFile, func(version uint64) error {
			if version == uint64(len(digestsByVersion)-1) {
				return nil
			}
			currentVersion++
			return engine.ErrFileReplaced
		})
		require.ErrorIs(t, err, expected, lastDigests)
	}
}

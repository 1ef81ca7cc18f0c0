package bufferpool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/erasure"
)

func TestPooledSizesCoverFullFragmentsButNotInlineOnes(t *testing.T) {
	require.Less(t, erasure.GetFragmentSize(erasure.InlineLimit), bufferpool.MinSize)
	require.Greater(t, bufferpool.MaxSize, erasure.MaxFragmentSize+1<<10)
}

package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/erasure"
)

func TestAcquireReturnsTheRequestedSizeAfterAnyRelease(t *testing.T) {
	for _, size := range []int{
		0, 1, minSize - 1, minSize, 2 * capacityStep, 2*capacityStep + 1, maxSize, maxSize + 1, maxSize + capacityStep,
	} {
		Release(nil, make([]byte, size), Acquire(size)[:0])
		for range 3 {
			buffer := Acquire(size)
			require.Len(t, buffer, size)
			require.Less(t, cap(buffer), size+capacityStep)
		}
	}
}

func TestPooledSizesCoverFullFragmentsButNotInlineOnes(t *testing.T) {
	require.Less(t, erasure.GetFragmentSize(erasure.InlineLimit), minSize)
	require.Greater(t, maxSize, erasure.MaxFragmentSize+1<<10)
}

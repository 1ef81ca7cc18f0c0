package gctuner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputePercent(t *testing.T) {
	const mebibyte, maxHeadroom = 1 << 20, 256 << 20
	for name, test := range map[string]struct {
		liveBytes      uint64
		bytesPerSecond float64
		expected       int
	}{
		"idle process":                       {10 * mebibyte, 1000, 100},
		"headroom covers one second":         {10 * mebibyte, 50 * mebibyte, 500},
		"headroom is bounded":                {16 * mebibyte, 4000 * mebibyte, 1600},
		"large heap is not multiplied":       {1000 * mebibyte, 4000 * mebibyte, 100},
		"runtime's minimum heap also scales": {mebibyte, 4000 * mebibyte, 6400},
	} {
		require.Equal(t, test.expected, computePercent(test.liveBytes, test.bytesPerSecond, maxHeadroom), name)
	}
}

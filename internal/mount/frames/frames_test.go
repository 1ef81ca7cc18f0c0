package frames

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNextFrameNames(t *testing.T) {
	for name, expected := range map[string]string{
		"sh010_v2.0099.exr": "sh010_v2.0100.exr", "f9_left.jp2": "f10_left.jp2", "take.0001": "take.0002", "cut.mov": "",
	} {
		require.Equal(t, expected, makeNextFrameName(name))
	}
}

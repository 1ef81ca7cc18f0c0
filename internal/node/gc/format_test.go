package gc

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// The literals are format 1, and never change: docs/formats.md.
func TestFormatOfAgeRecord(t *testing.T) {
	assert.Equal(t, "Nuptime", string(uptimeKey))
	assert.Equal(t, "cl", string([]byte{tagCollected, tagAges}))
	stored := ageRecord{
		timeline: timeline{{version: 2, uptime: 3}}, uploads: observation{version: 4, uptime: 5}, lostFile: observation{version: 7, uptime: 8},
	}
	assert.Equal(t, []byte{1, 2, 6, 4, 10, 7, 16}, codec.Encode(&stored))
}

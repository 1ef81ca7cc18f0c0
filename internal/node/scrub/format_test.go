package scrub

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// The literals are format 1, and never change: docs/formats.md.
func TestFormatOfScrubState(t *testing.T) {
	assert.Equal(t, "Nscrub", string(scrubKey))
	state := scrubState{
		Status: Status{IsRunning: true, Serial: 2, CheckedCount: 3, DamagedCount: 4}, period: 5,
		cursor: scrubCursor{allocation: cluster.AllocationID{Group: 6, CreationEpoch: 7, Serial: 8}, key: []byte{9}, extent: 11, stripe: 12},
	}
	assert.Equal(t, []byte{1, 2, 3, 4, 10, 6, 7, 8, 1, 9, 11, 12}, codec.Encode(&state))
}

func TestFormatOfScrubPosition(t *testing.T) {
	assert.Equal(t, "Nscrub-position", string(positionKey))
	position := storedPosition{
		serial: 2, period: 5, allocation: cluster.AllocationID{Group: 6, CreationEpoch: 7, Serial: 8},
		page: referencePage{start: []byte{9}, end: []byte{11}}, scanProgress: []byte{12, 13},
	}
	assert.Equal(t, []byte{2, 10, 6, 7, 8, 1, 9, 1, 11, 2, 12, 13}, codec.Encode(&position))
}

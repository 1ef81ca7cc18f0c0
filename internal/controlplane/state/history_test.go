package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The creation of an allocation raises only the revision.
func TestPositionWithOnlyALaterRevisionIsNotIncluded(t *testing.T) {
	s := NewState()
	position := s.GetPosition()
	require.True(t, s.IncludesPosition(position))
	position.Revision++
	require.False(t, s.IncludesPosition(position))
}

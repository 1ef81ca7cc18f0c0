package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrunedReadOfACurrentFileIsRepeated(t *testing.T) {
	failFirst := func(count int) func() error {
		return func() error {
			if count--; count >= 0 {
				return ErrVersionPruned
			}
			return nil
		}
	}
	current := new(Allocation)
	require.NoError(t, current.repeatPrunedRead("file", failFirst(2)))
	err := current.repeatPrunedRead("file", failFirst(100))
	require.ErrorIs(t, err, ErrUnavailable)
	require.NotErrorIs(t, err, ErrNotFound)
	require.ErrorIs(t, current.AtVersion(1).repeatPrunedRead("file", failFirst(1)), ErrVersionPruned)
}

package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestCreationThatNoNodeHasStoredIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	connection := c.NewClient()
	c.Kill(listNodeNames(10)...)
	_, err := connection.CreateAllocation(t.Context(), "film")
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
}

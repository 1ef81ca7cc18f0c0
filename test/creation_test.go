package test

import (
	"errors"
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

func TestAllocationThatExistsSurvivesTheControllers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	connection, nodes := c.NewClient(), listNodeNames(10)
	c.Kill(nodes...)
	for range 2 {
		_, err := connection.CreateAllocation(t.Context(), "film")
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	}
	c.Start(nodes...)
	waitUntilTrue(t, "the allocation exists", func() bool {
		_, err := connection.CreateAllocation(t.Context(), "film")
		return errors.Is(err, client.ErrAllocationExists)
	})
	c.Kill(nodes...)
	c.Wipe("controller-0")
	c.Start(append(nodes, "controller-0")...)
	waitUntilTrue(t, "the allocation is recovered", func() bool { return c.Run("stat", "film").ExitCode == 0 })
}

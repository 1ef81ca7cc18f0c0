package controllers

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestCreationThatNoNodeHasStoredIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	connection := c.NewClient()
	c.Kill(harness.ListNodeNames(10)...)
	_, err := connection.CreateAllocation(t.Context(), "film")
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
}

func TestAllocationThatExistsSurvivesTheControllers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	connection, nodes := c.NewClient(), harness.ListNodeNames(10)
	c.Kill(nodes...)
	for range 2 {
		_, err := connection.CreateAllocation(t.Context(), "film")
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	}
	c.Start(nodes...)
	harness.WaitUntilTrue(t, "the allocation exists", func() bool {
		_, err := connection.CreateAllocation(t.Context(), "film")
		return errors.Is(err, client.ErrAllocationExists)
	})
	c.Kill(nodes...)
	c.Wipe("controller-0")
	c.Start(append(nodes, "controller-0")...)
	harness.WaitUntilTrue(t, "the allocation is recovered", func() bool { return c.Run("stat", "film").ExitCode == 0 })
}

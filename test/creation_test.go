package test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// A recovery that has heard 6 members denies a name that only the other 4 have.
func TestCreationNeedsFiveMembers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	connection, nodes := c.NewClient(), listNodeNames(6)
	c.Kill(nodes[:5]...)
	waitUntilTrue(t, "5 members have the name", func() bool {
		_, err := connection.CreateAllocation(t.Context(), "library")
		return err == nil || errors.Is(err, client.ErrAllocationExists)
	})
	c.Kill(nodes[5])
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

// The entry stands for one that the controllers created, and then lost in a recovery that ended before any member had its name.
func TestCreationThatARecoveryOvertakesIsAcknowledgedOnlyOnceItResolves(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	connection := c.NewClient()
	createAllocation(t, c, "film")
	creator := (*engine.Engine)(connection)
	lost, err := creator.ResolveName(t.Context(), "film")
	require.NoError(t, err)
	lost.Name, lost.ID.Serial = "lost", 1
	if err := creator.CompleteCreation(t.Context(), lost); err != nil {
		require.ErrorIs(t, engine.TranslateError(err), client.ErrOutcomeUnknown)
		return
	}
	_, err = connection.StatAllocation(t.Context(), "lost")
	require.NoError(t, err)
}

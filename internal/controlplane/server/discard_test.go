package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
)

// The group stays unconfirmed for recoveryQuietPeriod after its sixth member has been heard.
func TestGroupThatHasRegainedItsQuorumIsNotDiscarded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	film := c.createAllocation("film")
	rollBack := c.copyOnlyController()
	c.createKey(api.KeyOptions{})
	rollBack(nodes...)
	waitForFive := c.restartNodes(nodes[:5]...)
	waitUntil(t, func() bool { return c.hasFinding(recovery.FindingUnconfirmedGroup) })
	require.NoError(t, c.admin.ForceRecovery(t.Context()))
	waitForFive()

	c.restartNodes(nodes[5])()
	require.ErrorIs(t, c.admin.DiscardGroup(t.Context(), film.ID.Group), api.ErrInvalidArgument)
	waitUntil(t, func() bool { return getError(c.admin.ResolveAllocation(newShortContext(t), "film")) == nil })
}

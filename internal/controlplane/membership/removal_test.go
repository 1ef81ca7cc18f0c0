package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestRefusalOfARemovalIsRetryableWhileRunningMembersAreUnverified(t *testing.T) {
	step, evidence := newStep()
	for slot := range cluster.Slot(4) {
		step.stopMember(slot, false)
	}
	require.NoError(t, CheckGroupSurvivesRemoval(step.View, evidence, "node-0"))
	evidence.Members[9].MissingFragments = 1
	require.ErrorIs(t, CheckGroupSurvivesRemoval(step.View, evidence, "node-0"), api.ErrInvalidArgument)
	evidence.Members[9] = nil
	require.ErrorIs(t, CheckGroupSurvivesRemoval(step.View, evidence, "node-0"), api.ErrUnavailable)
}

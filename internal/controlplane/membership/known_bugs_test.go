package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestKnownBugHandoverCountsFullMembers(t *testing.T) {
	step, evidence := newStep()
	evidence.Group.Incoming, evidence.LowOnSpace = cluster.SlotHolder{Node: 11, Slot: 9}, 0b111
	evidence.Incoming = &api.GroupReport{Epoch: 1, Copy: api.CopyReport{IsReady: true}}
	require.True(t, new(step.planGroup()).IsHandingOver(), "the bug no longer shows")
	t.Skip("known bug: beside 3 full members, a handover stops the seventh member with free space")
}

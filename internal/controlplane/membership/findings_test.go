package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
)

func TestEachMembershipWaitHasAFinding(t *testing.T) {
	for expectedCause, arrange := range map[string]func(*Step, *health.GroupEvidence, *Waits){
		"the copy to the incoming node": func(*Step, *health.GroupEvidence, *Waits) {},
		"the handover":                  func(_ *Step, e *health.GroupEvidence, _ *Waits) { e.Group.BeginHandover() },
		"repair is resumed":             func(_ *Step, _ *health.GroupEvidence, w *Waits) { w.IsRepairPaused = true },
		"the incoming node n11 is up":   func(_ *Step, e *health.GroupEvidence, _ *Waits) { e.Incoming = nil },
		"n10 is up to hand over":        func(s *Step, _ *health.GroupEvidence, _ *Waits) { s.stopMember(movedSlot, false) },
		"n11 can copy from n10, which fails: no space": func(_ *Step, e *health.GroupEvidence, _ *Waits) {
			e.Incoming.Copy.Error = "no space"
		},
		"8 other members vote, and these do not: n1, n2": func(s *Step, _ *health.GroupEvidence, _ *Waits) {
			s.stopMember(0, false)
			s.stopMember(1, false)
		},
		"6 other members vote": func(s *Step, _ *health.GroupEvidence, _ *Waits) {
			s.stopMember(movedSlot, true)
			for slot := range cluster.Slot(4) {
				s.stopMember(slot, false)
			}
		},
		"a spare node is up": func(s *Step, e *health.GroupEvidence, _ *Waits) {
			e.Group.Incoming = cluster.SlotHolder{}
			s.removeSpareNodes()
		},
		"these members have all fragments: n11": func(_ *Step, e *health.GroupEvidence, _ *Waits) {
			e.Group.AdmitMember(e.Group.Incoming)
		},
	} {
		step, evidence := newMoveStep(api.CopyReport{})
		for id, node := range step.View.Nodes {
			node.Name = fmt.Sprint("n", id)
		}
		step.View.Nodes[predecessorID].State, step.Evidence.First = cluster.NodeDraining, &health.Round{}
		waits := &Waits{View: step.View, Evidence: step.Evidence, Failed: step.Failed}
		arrange(step, evidence, waits)
		findings := waits.ListFindings()
		require.Len(t, findings, 1, expectedCause)
		require.Contains(t, findings[0].String(), "node n10: leaves 1 group after "+expectedCause)
	}
}

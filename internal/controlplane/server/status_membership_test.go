package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestEachMembershipWaitHasAFinding(t *testing.T) {
	for expectedCause, arrange := range map[string]func(*membershipStep, *groupEvidence, *membershipWaits){
		"the copy to the incoming node": func(*membershipStep, *groupEvidence, *membershipWaits) {},
		"the handover":                  func(_ *membershipStep, e *groupEvidence, _ *membershipWaits) { e.group.BeginHandover() },
		"repair is resumed":             func(_ *membershipStep, _ *groupEvidence, w *membershipWaits) { w.isRepairPaused = true },
		"the incoming node n11 is up":   func(_ *membershipStep, e *groupEvidence, _ *membershipWaits) { e.incoming = nil },
		"n10 is up to hand over":        func(s *membershipStep, _ *groupEvidence, _ *membershipWaits) { s.stopMember(movedSlot, false) },
		"n11 can copy from n10, which fails: no space": func(_ *membershipStep, e *groupEvidence, _ *membershipWaits) {
			e.incoming.Copy.Error = "no space"
		},
		"8 other members vote, and these do not: n1, n2": func(s *membershipStep, _ *groupEvidence, _ *membershipWaits) {
			s.stopMember(0, false)
			s.stopMember(1, false)
		},
		"6 other members vote": func(s *membershipStep, _ *groupEvidence, _ *membershipWaits) {
			s.stopMember(movedSlot, true)
			for slot := range cluster.Slot(4) {
				s.stopMember(slot, false)
			}
		},
		"a spare node is up": func(s *membershipStep, e *groupEvidence, _ *membershipWaits) {
			e.group.Incoming = cluster.SlotHolder{}
			s.removeSpareNodes()
		},
		"these members have all fragments: n11": func(_ *membershipStep, e *groupEvidence, _ *membershipWaits) {
			e.group.AdmitMember(e.group.Incoming)
		},
	} {
		step, evidence := newMoveStep(api.CopyReport{})
		for id, node := range step.view.nodes {
			node.Name = fmt.Sprint("n", id)
		}
		step.view.nodes[predecessorID].State, step.evidence.first = cluster.NodeDraining, &round{}
		waits := &membershipWaits{view: step.view, evidence: step.evidence, failed: step.failed}
		arrange(step, evidence, waits)
		findings := waits.listFindings()
		require.Len(t, findings, 1, expectedCause)
		require.Contains(t, findings[0].String(), "node n10: leaves 1 group after "+expectedCause)
	}
}

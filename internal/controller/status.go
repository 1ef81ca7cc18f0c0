package controller

import (
	"context"
	"slices"

	"github.com/picoleta/ostraka/internal/control"
)

// statusBuilder derives a Status from one topology and one survey. It performs no I/O.
// Every condition that affects the health is a finding; finishStatus derives the health from those alone.
type statusBuilder struct {
	*control.Status
	view     *topology
	evidence *survey
	// gatewayReports has an entry for each gateway that is up, by name.
	gatewayReports map[string]control.GatewayReport
	// reachability is set before the nodes and groups are summarized.
	reachability *reachability
}

func (c *controller) getStatus(ctx context.Context, _ caller, _ *control.Empty) (*control.Status, error) {
	view := readState(c.mirror, (*state).copyTopology)
	evidence, err := c.surveyCluster(ctx, view)
	if err != nil {
		return nil, err
	}
	return c.summarizeStatus(view, evidence), nil
}

func (c *controller) summarizeStatus(view *topology, evidence *survey) *control.Status {
	b := &statusBuilder{Status: &control.Status{Groups: len(view.groups)}, view: view, evidence: evidence}
	b.UnrebuildableFiles, b.IsRepairPaused = c.listUnrebuildableFiles(evidence.first), c.getMaintenance().IsRepairPaused
	b.summarizeGateways(readState(c.mirror, (*state).listGateways))
	b.reachability = newReachability(view, evidence.first, b.gatewayReports)
	b.summarizeNodes(c.liveness.isConnected)
	b.summarizeGroups()
	b.addFindings(c.listFindings(view, evidence)...)
	return b.finishStatus()
}

// listFindings gathers the findings of the other components. The order does not matter, and finishStatus bounds their number.
func (c *controller) listFindings(view *topology, evidence *survey) []control.Finding {
	return slices.Concat(
		c.listReportedFindings(view, evidence.first),
		c.member.listDatabaseFindings(),
	)
}

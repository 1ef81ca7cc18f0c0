package server

import (
	"context"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// statusInputs is the evidence for one Status.
type statusInputs struct {
	view         *topology
	evidence     *survey
	reachability *reachability
	gateways     []*cluster.Gateway
	// refusals has the cause for each node that waits to register.
	refusals map[cluster.NodeID]string
	// gatewayReports has those of the gateways that serve. It and controllerReports are by name.
	gatewayReports    map[string]api.GatewayReport
	controllerReports map[string]*controllerReport
	// nodesOfFollowers has the last request of each node that serves, but reaches only other controllers. gatewaysOfFollowers is by name.
	nodesOfFollowers    map[cluster.NodeID]*api.MapRequest
	gatewaysOfFollowers map[string]bool
	// hungNodes marks the nodes whose heartbeats report a hung disk.
	hungNodes map[cluster.NodeID]bool
}

// statusBuilder derives a Status from its inputs, without I/O.
// Every condition that affects the health is a finding; finishStatus derives the health from those alone.
type statusBuilder struct {
	*api.Status
	*statusInputs
}

func (c *controller) getStatus(ctx context.Context, _ caller, _ *api.Empty) (*api.Status, error) {
	inputs, err := c.gatherStatusInputs(ctx)
	if err != nil {
		return nil, err
	}
	return c.summarizeStatus(inputs).finishStatus(), nil
}

// gatherStatusInputs gives the other controllers as long to answer as it gives the nodes.
func (c *controller) gatherStatusInputs(ctx context.Context) (inputs *statusInputs, err error) {
	if err := c.waitForFailover(ctx); err != nil {
		return nil, err
	}
	peerContext, cancel := context.WithCancel(ctx)
	defer cancel()
	controllerReports, deadline := make(chan map[string]*controllerReport, 1), time.Now().Add(minRoundTimeout)
	go func() { controllerReports <- c.peers.fetchReports(peerContext) }()

	inputs = &statusInputs{view: readState(c.mirror, (*state).copyTopology), hungNodes: map[cluster.NodeID]bool{}}
	inputs.evidence, err = c.surveyCluster(ctx, inputs.view)
	if err != nil {
		return nil, err
	}
	inputs.evidence.excludeExpiringFragments()
	inputs.gateways, inputs.refusals = c.listHeardGateways(), c.refusals.listCauses()
	inputs.gatewayReports = c.getGatewayReports(inputs.gateways)
	gatewayRound := make(chan map[string][]api.Probe, 1)
	go func() { gatewayRound <- c.collectGatewayProbes(ctx, inputs) }()
	confirmation := c.confirmProbes(ctx, inputs.view, inputs.evidence.first, inputs.gatewayReports)
	gatewayProbes := <-gatewayRound
	for id := range inputs.view.nodes {
		inputs.hungNodes[id] = c.overview.getHeartbeat(process{security.RoleNode, uint32(id)}).IsDiskHung
	}

	defer time.AfterFunc(time.Until(deadline), cancel).Stop()
	inputs.controllerReports = <-controllerReports
	inputs.addProcessesOfFollowers()
	inputs.reachability = newReachability(inputs.view, confirmation, inputs.gatewayReports)
	inputs.reachability.addRequestedProbes(gatewayProbes)
	return inputs, checkRoundsCompleted(ctx)
}

// summarizeStatus returns a builder with all findings, which finishStatus then bounds.
func (c *controller) summarizeStatus(inputs *statusInputs) *statusBuilder {
	view, evidence := inputs.view, inputs.evidence
	b := &statusBuilder{&api.Status{Groups: len(view.groups)}, inputs}
	b.UnrebuildableFiles, b.IsRepairPaused = c.listUnrebuildableFiles(evidence.first), c.getMaintenance().IsRepairPaused
	b.summarizeControllers(c.peers.config.Name)
	b.summarizeVersions(readState(c.mirror, (*state).copyVersions))
	b.summarizeGateways()
	b.summarizeNodes(c.liveness.isConnected)
	b.summarizeGroups()
	b.addFindings(c.listFindings(inputs)...)
	return b
}

// listFindings gathers the findings of the other components. The order does not matter, and finishStatus bounds their number.
func (c *controller) listFindings(inputs *statusInputs) []api.Finding {
	return slices.Concat(
		c.listReportedFindings(inputs.view, inputs.evidence.first),
		c.listMembershipFindings(inputs),
		c.member.listDatabaseFindings(),
		readState(c.mirror, (*state).listRecoveryFindings),
	)
}

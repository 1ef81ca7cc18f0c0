package health

import (
	"context"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// StatusInputs is the evidence for one Status.
type StatusInputs struct {
	View         *state.Topology
	Evidence     *Check
	Reachability *Reachability
	gateways     []*cluster.Gateway
	// refusals has the cause for each node that waits to register.
	refusals map[cluster.NodeID]string
	// gatewayReports has those of the gateways that serve. It and controllerReports are by name.
	gatewayReports    map[string]api.GatewayReport
	controllerReports map[string]*etcdmember.ControllerReport
	// nodesOfFollowers has the last request of each node that serves, but reaches only other controllers. gatewaysOfFollowers is by name.
	nodesOfFollowers    map[cluster.NodeID]*api.MapRequest
	gatewaysOfFollowers map[string]bool
	// hungNodes marks the nodes whose heartbeats report a hung disk.
	hungNodes map[cluster.NodeID]bool
	// dispensableGroups marks the lost data groups in which no file has content.
	dispensableGroups map[cluster.GroupID]bool
	// gatewayChecks is the result of checkGateways.
	gatewayChecks *Round
	// clientViews caches the result of listClientViews.
	clientViews []clientView
}

// statusBuilder derives a Status from its inputs, without I/O.
// Every condition that affects the health is a finding; finishStatus derives the health from those alone.
type statusBuilder struct {
	*api.Status
	*StatusInputs
}

// GetStatus checks the health of the whole cluster.
func (m *Monitor) GetStatus(ctx context.Context) (*api.Status, error) {
	inputs, err := m.gatherStatusInputs(ctx)
	if err != nil {
		return nil, err
	}
	return m.summarizeStatus(inputs).finishStatus(), nil
}

// gatherStatusInputs gives the other controllers as long to answer as it gives the nodes.
func (m *Monitor) gatherStatusInputs(ctx context.Context) (inputs *StatusInputs, err error) {
	if err := m.WaitForFailover(ctx); err != nil {
		return nil, err
	}
	peerContext, cancel := context.WithCancel(ctx)
	defer cancel()
	controllerReports, deadline := make(chan map[string]*etcdmember.ControllerReport, 1), time.Now().Add(minRoundTimeout)
	go func() { controllerReports <- m.peers.FetchReports(peerContext) }()
	gatewayChecks := make(chan *Round, 1)
	go func() { gatewayChecks <- m.checkGateways(ctx) }()

	inputs = &StatusInputs{View: etcdmember.ReadState(m.mirror, (*state.State).CopyTopology), hungNodes: map[cluster.NodeID]bool{}}
	inputs.Evidence, err = m.checkCluster(ctx, inputs.View)
	if err != nil {
		return nil, err
	}
	inputs.Evidence.excludeExpiringFragments()
	inputs.dispensableGroups = listDispensableGroups(inputs.View, m.attributeLostBlobs(ctx, inputs.Evidence.First))
	inputs.gatewayChecks = <-gatewayChecks
	inputs.gateways, inputs.refusals = m.listHeardGateways(), m.Refusals.ListCauses()
	inputs.gatewayReports = m.getGatewayReports(inputs.gateways)
	inputs.addSampledFailures()
	gatewayRound := make(chan map[string][]api.Probe, 1)
	go func() { gatewayRound <- m.collectGatewayProbes(ctx, inputs) }()
	confirmation := m.confirmProbes(ctx, inputs.View, inputs.Evidence.First, inputs.gatewayReports)
	gatewayProbes := <-gatewayRound
	for id := range inputs.View.Nodes {
		inputs.hungNodes[id] = m.Overview.getHeartbeat(state.Process{Role: security.RoleNode, ID: uint32(id)}).IsDiskHung
	}

	defer time.AfterFunc(time.Until(deadline), cancel).Stop()
	inputs.controllerReports = <-controllerReports
	inputs.discardOutdatedProbes(gatewayProbes)
	inputs.addProcessesOfFollowers()
	inputs.Reachability = newReachability(inputs.View, confirmation, inputs.gatewayReports)
	inputs.Reachability.addRequestedProbes(gatewayProbes)
	return inputs, checkRoundsCompleted(ctx)
}

// summarizeStatus returns a builder with all findings, which finishStatus then bounds.
func (m *Monitor) summarizeStatus(inputs *StatusInputs) *statusBuilder {
	view, evidence := inputs.View, inputs.Evidence
	b := &statusBuilder{&api.Status{Groups: len(view.Groups)}, inputs}
	b.UnrebuildableFiles, b.IsRepairPaused = m.listUnrebuildableFiles(evidence.First), m.GetMaintenance().IsRepairPaused
	b.LossCounts = etcdmember.ReadState(m.mirror, func(s *state.State) api.LossCounts { return countLosses(s, evidence.First) })
	b.summarizeControllers(m.peers.Config.Name)
	b.summarizeVersions(etcdmember.ReadState(m.mirror, copyVersions))
	b.summarizeGateways()
	b.summarizeNodes(m.Liveness.IsConnected)
	b.summarizeGroups()
	b.addFindings(m.listFindings(inputs)...)
	return b
}

// ListFindings gathers the findings of the other components. The order does not matter, and finishStatus bounds their number.
func (m *Monitor) listFindings(inputs *StatusInputs) []api.Finding {
	return slices.Concat(
		m.listReportedFindings(inputs.View, inputs.Evidence.First), m.member.ListDatabaseFindings(), m.listOtherFindings(inputs))
}

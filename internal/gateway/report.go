package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// reportInterval separates two reports, and is the timeout of their probes.
const reportInterval = time.Second

// maxInitialProbeRounds outlast the timeout of a connection, after which the probe of an unreachable node is conclusive.
const maxInitialProbeRounds = 6

// reportClient is implemented by api.Client.
type reportClient interface {
	GetMap() *cluster.Map
	ProbeNodes(pool api.NodePool, targets []cluster.NodeID, timeout time.Duration) []api.Probe
	SetGatewayReport(*api.GatewayReport)
}

// runReports keeps the report in the gateway's heartbeats current until ctx ends. certificate is nil without HTTPS.
// The first report waits for conclusive probes, because one without them would claim that the gateway reaches every node.
func runReports(ctx context.Context, controlClient reportClient, pool api.NodePool, certificate *security.HTTPSCertificate) {
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	schedule, report := probeSchedule{}, &api.GatewayReport{}
	for remainingRounds := maxInitialProbeRounds; ; {
		nodes := controlClient.GetMap().Nodes
		down := listDownNodes(nodes)
		targets := append(schedule.takeDueNodes(nodes, report.Probes, time.Now()), down...)
		// The failures of nodes that are down are omitted, because they would outlast the start of such a node as findings.
		report = &api.GatewayReport{Probes: slices.DeleteFunc(controlClient.ProbeNodes(pool, targets, reportInterval),
			func(probe api.Probe) bool { return probe.Error != "" && slices.Contains(down, probe.Node) })}
		if certificate != nil {
			report.Findings = api.ListCertificateFindings(certificate.LoadLeaf(), "--tls-cert", time.Now())
		}
		if remainingRounds--; remainingRounds <= 0 || !isQuorumUndecided(report.Probes) {
			remainingRounds = 0
			controlClient.SetGatewayReport(report)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// answerProbeRequests lets a status test the path of this gateway's saves, until controlClient is closed.
func answerProbeRequests(controlClient *api.Client, pool api.NodePool) {
	controlClient.AnswerReportRequests(func(request *api.ReportRequest) api.NodeReport {
		return api.NodeReport{Probes: controlClient.ProbeNodes(pool, request.ProbeTargets, request.ProbeTimeout)}
	})
}

// isQuorumUndecided reports whether more probes are inconclusive than a group may lack members for a save.
func isQuorumUndecided(probes []api.Probe) bool {
	inconclusive := slices.DeleteFunc(slices.Clone(probes), func(probe api.Probe) bool { return !probe.IsInconclusive })
	return len(inconclusive) > cluster.MemberCount-cluster.WriteQuorum
}

package gateway

import (
	"context"
	"fmt"
	"net"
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

// The sum of these timeouts is below the time for which a status waits for a report.
const (
	s3ProbeTimeout     = 300 * time.Millisecond
	sampleProbeTimeout = 150 * time.Millisecond
)

const findingS3PortBlocked api.FindingKind = "s3_port_blocked"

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
// A request without a ProbeTimeout asks for a probe of s3Address, and of a sample of the nodes.
func answerProbeRequests(controlClient *api.Client, pool api.NodePool, s3Address string) {
	controlClient.AnswerReportRequests(func(request *api.ReportRequest) api.NodeReport {
		if request.ProbeTimeout == 0 {
			probes := controlClient.ProbeNodes(pool, sampleUpNodes(controlClient.GetMap().Nodes), sampleProbeTimeout)
			return api.NodeReport{Findings: probeS3Port(s3Address), Probes: probes}
		}
		return api.NodeReport{Probes: controlClient.ProbeNodes(pool, request.ProbeTargets, request.ProbeTimeout)}
	})
}

// probeS3Port detects a firewall that admits nobody. No process of the cluster can test the path of its users.
func probeS3Port(address string) []api.Finding {
	conn, err := net.DialTimeout("tcp", address, s3ProbeTimeout)
	if err == nil {
		conn.Close()
		return nil
	}
	return []api.Finding{{
		Kind: findingS3PortBlocked, Severity: api.HealthDegraded,
		Description: fmt.Sprintf("cannot connect to its own S3 port (%v)", err),
		NextStep:    "let the firewall of its machine admit your users, and the machine itself",
	}}
}

// isQuorumUndecided reports whether more probes are inconclusive than a group may lack members for a save.
func isQuorumUndecided(probes []api.Probe) bool {
	inconclusive := slices.DeleteFunc(slices.Clone(probes), func(probe api.Probe) bool { return !probe.IsInconclusive })
	return len(inconclusive) > cluster.MemberCount-cluster.WriteQuorum
}

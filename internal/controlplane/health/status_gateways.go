package health

import (
	"cmp"
	"context"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	findingGatewayDown api.FindingKind = "gateway_down"
	// FindingNoGateway means that no gateway serves.
	FindingNoGateway api.FindingKind = "no_gateway"
)

// listHeardGateways counts a gateway as down until it has sent this leader a report, which it does once its S3 port is open.
func (m *Monitor) listHeardGateways() (gateways []*cluster.Gateway) {
	for _, stored := range etcdmember.ReadState(m.mirror, (*state.State).ListGateways) {
		gateway := *stored
		gateway.Up = gateway.Up && m.Overview.getHeartbeat(state.Process{Role: security.RoleGateway, ID: uint32(gateway.ID)}).GatewayReport != nil
		gateways = append(gateways, &gateway)
	}
	return gateways
}

func (m *Monitor) getGatewayReports(gateways []*cluster.Gateway) map[string]api.GatewayReport {
	reports := map[string]api.GatewayReport{}
	for _, gateway := range gateways {
		report := m.Overview.getHeartbeat(state.Process{Role: security.RoleGateway, ID: uint32(gateway.ID)}).GatewayReport
		if gateway.Up && report != nil {
			reports[gateway.Name] = *report
		}
	}
	return reports
}

// checkGateways has each gateway probe its S3 port and a sample of the nodes. Its heartbeats may precede a failure by seconds.
func (m *Monitor) checkGateways(ctx context.Context) *Round {
	m.waitForGatewayFailover(ctx)
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for _, gateway := range m.listHeardGateways() {
		if gateway.Up {
			requests[cluster.NodeID(gateway.ID)] = &api.ReportRequest{}
		}
	}
	return m.GatewayRounds.CollectReports(ctx, requests)
}

// addSampledFailures adds to gatewayReports the failed probes of checkGateways, which makes their nodes suspects.
// They precede the heartbeat's probes, so that their short timeout replaces no conclusive failure.
func (s *StatusInputs) addSampledFailures() {
	for _, gateway := range s.gateways {
		report, hasReported := s.gatewayReports[gateway.Name]
		check := s.gatewayChecks.Reports[cluster.NodeID(gateway.ID)].NodeReport
		if !hasReported || check == nil {
			continue
		}
		failures := slices.DeleteFunc(slices.Clone(check.Probes), func(probe api.Probe) bool {
			return probe.Error == "" || s.Evidence.First.Reports[probe.Node].NodeReport == nil
		})
		report.Probes = slices.Concat(failures, report.Probes)
		s.gatewayReports[gateway.Name] = report
	}
}

// summarizeGateways finds nothing in a cluster without gateways, which only Go clients and the CLI use.
func (b *statusBuilder) summarizeGateways() {
	b.GatewaysTotal = len(b.gateways)
	servingCount := 0
	for _, gateway := range b.gateways {
		findings := b.gatewayReports[gateway.Name].Findings
		switch check := b.gatewayChecks.Reports[cluster.NodeID(gateway.ID)].NodeReport; {
		case gateway.Up && check != nil:
			b.GatewaysUp++
			findings = slices.Concat(findings, check.Findings)
		case gateway.Up:
			b.addFindings(api.Finding{
				Kind: findingGatewayDown, Severity: api.HealthDegraded, Subject: "gateway " + gateway.Name,
				Description: "did not report in time, and its last heartbeat is recent", NextStep: "check whether its process hangs",
			})
		case b.gatewaysOfFollowers[gateway.Name]:
			b.addFindings(api.Finding{
				Kind: findingGatewayDown, Severity: api.HealthDegraded, Subject: "gateway " + gateway.Name,
				Description: "runs, but its heartbeats do not reach the leading controller", NextStep: "check the network between them",
			})
		default:
			b.addFindings(api.Finding{
				Kind: findingGatewayDown, Severity: api.HealthDegraded, Subject: "gateway " + gateway.Name,
				Description: "is down, is starting or stopping, or does not reach the controllers",
				NextStep:    "start it, or read its log; if you no longer use it, run `ostraka gateways remove " + gateway.Name + "`",
			})
			continue
		}
		if !slices.ContainsFunc(findings, func(finding api.Finding) bool { return finding.Kind == api.FindingCertificateInvalid }) {
			servingCount++
		}
		for _, finding := range findings {
			finding.Subject = cmp.Or(finding.Subject, "gateway "+gateway.Name)
			b.addFindings(finding)
		}
	}
	if b.GatewaysTotal > 0 && servingCount == 0 {
		b.addFindings(api.Finding{
			Kind: FindingNoGateway, Severity: api.HealthUnavailable, Subject: "S3",
			Description: "every gateway is down or has an invalid certificate", NextStep: "resolve the findings about the gateways",
		})
	}
}

package gateway

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

// reportInterval separates two reports, and is the timeout of their probes.
const reportInterval = time.Second

// runReports keeps the report in the gateway's heartbeats current until ctx ends. certificate is nil without HTTPS.
func runReports(ctx context.Context, controlClient *api.Client, store *engine.Engine, certificate *security.HTTPSCertificate) {
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	schedule, report := probeSchedule{}, &api.GatewayReport{}
	for {
		targets := schedule.takeDueNodes(controlClient.GetMap().Nodes, report.Probes, time.Now())
		report = &api.GatewayReport{Probes: controlClient.ProbeNodes(store.GetNodePool(), targets, reportInterval)}
		if certificate != nil {
			report.Findings = api.ListCertificateFindings(certificate.LoadLeaf(), "--tls-cert", time.Now())
		}
		controlClient.SetGatewayReport(report)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

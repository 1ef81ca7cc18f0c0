package gateway

import (
	"context"
	"slices"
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
	publishReport := func() {
		if certificate != nil {
			report.Findings = api.ListCertificateFindings(certificate.LoadLeaf(), "--tls-cert", time.Now())
		}
		controlClient.SetGatewayReport(report)
	}
	publishReport() // The gateway already serves, and a probe may take reportInterval.
	for {
		nodes := controlClient.GetMap().Nodes
		down := listDownNodes(nodes)
		targets := append(schedule.takeDueNodes(nodes, report.Probes, time.Now()), down...)
		// The failures of nodes that are down are omitted, because they would outlast the start of such a node as findings.
		report = &api.GatewayReport{Probes: slices.DeleteFunc(controlClient.ProbeNodes(store.GetNodePool(), targets, reportInterval),
			func(probe api.Probe) bool { return probe.Error != "" && slices.Contains(down, probe.Node) })}
		publishReport()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

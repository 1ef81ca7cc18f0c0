package controller

import (
	"cmp"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
)

const (
	findingGatewayDown control.FindingKind = "gateway_down"
	findingNoGateway   control.FindingKind = "no_gateway"
)

// summarizeGateways finds nothing in a cluster without gateways, which only Go clients and the CLI use.
func (b *statusBuilder) summarizeGateways(gateways []*cluster.Gateway) {
	b.GatewaysTotal = len(gateways)
	for _, gateway := range gateways {
		if !gateway.Up {
			b.addFindings(control.Finding{
				Kind: findingGatewayDown, Severity: control.HealthDegraded, Subject: "gateway " + gateway.Name,
				Description: "is down", NextStep: "start it, or run `ostraka gateways remove " + gateway.Name + "`",
			})
			continue
		}
		b.GatewaysUp++
		for _, finding := range b.gatewayReports[gateway.Name].Findings {
			finding.Subject = cmp.Or(finding.Subject, "gateway "+gateway.Name)
			b.addFindings(finding)
		}
	}
	if b.GatewaysTotal > 0 && b.GatewaysUp == 0 {
		b.addFindings(control.Finding{
			Kind: findingNoGateway, Severity: control.HealthUnavailable, Subject: "S3",
			Description: "every gateway is down, so all S3 requests fail", NextStep: "start a gateway",
		})
	}
}

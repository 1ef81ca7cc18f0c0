package health

import (
	"cmp"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

// FindingControllerDown names a controller that does not answer, or does not vote.
const FindingControllerDown api.FindingKind = "controller_down"

func (b *statusBuilder) summarizeControllers(leaderName string) {
	for _, name := range slices.Sorted(maps.Keys(b.controllerReports)) {
		report, subject := b.controllerReports[name], "controller "+name
		isUp := report != nil && report.IsVoting
		b.Controllers = append(b.Controllers, api.ControllerStatus{
			Name: name, Up: isUp, IsLeader: name == leaderName, Build: cmp.Or(report, &etcdmember.ControllerReport{}).Build,
		})
		if report == nil {
			b.addFindings(api.Finding{
				Kind: FindingControllerDown, Severity: api.HealthDegraded, Subject: subject,
				Description: "is down, or does not answer on its peer port", NextStep: "start it, or read its log",
			})
			continue
		}
		if !isUp {
			b.addFindings(api.Finding{
				Kind: FindingControllerDown, Severity: api.HealthDegraded, Subject: subject,
				Description: "runs, but does not vote",
				NextStep:    "it catches up by itself; if this lasts, check its log and whether its disk hangs",
			})
		}
		for _, finding := range report.Findings {
			finding.Subject = cmp.Or(finding.Subject, subject)
			b.addFindings(finding)
		}
	}
}

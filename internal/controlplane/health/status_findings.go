package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// severities is in order of urgency.
var severities = []api.Health{api.HealthUnavailable, api.HealthDegraded, api.HealthHealthy}

func (b *statusBuilder) addFindings(findings ...api.Finding) {
	b.Findings = append(b.Findings, findings...)
}

// listReportedFindings completes the subjects of the nodes' own findings.
func (m *Monitor) listReportedFindings(view *state.Topology, reports *Round) []api.Finding {
	return etcdmember.ReadState(m.mirror, func(s *state.State) (findings []api.Finding) {
		for id, report := range reports.Reports {
			for _, finding := range report.Findings {
				subject := "node " + view.Nodes[id].Name
				if finding.Allocation.Group != 0 {
					record := s.GetAllocationByID(finding.Allocation)
					if record == nil {
						continue
					}
					subject = "allocation " + s.GetOwner(record).Name + " on " + subject
				}
				finding.Subject = cmp.Or(finding.Subject, subject)
				findings = append(findings, finding)
			}
		}
		return findings
	})
}

// finishStatus sorts, counts and bounds the findings, and derives the health and its causes from them.
func (b *statusBuilder) finishStatus() *api.Status {
	findings := b.Findings
	slices.SortFunc(findings, compareFindings)
	findings = slices.Compact(findings)
	b.Health, b.Findings = api.HealthHealthy, nil
	if len(findings) > 0 {
		b.Health = findings[0].Severity
	}
	if b.Health == api.HealthUnavailable {
		b.TolerableWriteLosses = 0
	}
	for len(findings) > 0 {
		class := api.FindingCount{Kind: findings[0].Kind, Severity: findings[0].Severity}
		for class.Count < len(findings) && compareClasses(findings[0], findings[class.Count]) == 0 {
			class.Count++
		}
		b.FindingCounts = append(b.FindingCounts, class)
		b.addFindings(truncateFindings(findings[:class.Count])...)
		findings = findings[class.Count:]
	}
	for _, finding := range b.Findings {
		if !finding.IsNotice() {
			b.Causes = append(b.Causes, finding.String())
		}
	}
	return b.Status
}

// truncateFindings takes findings of one kind and severity. If they are too many, the last that it returns counts the rest.
func truncateFindings(findings []api.Finding) []api.Finding {
	if len(findings) <= api.MaxListedFindings {
		return findings
	}
	const listedCount = api.MaxListedFindings - 1
	return append(findings[:listedCount:listedCount], api.Finding{
		Kind: findings[0].Kind, Severity: findings[0].Severity, Subject: fmt.Sprintf("%d more", len(findings)-listedCount),
		Description: fmt.Sprintf("findings of the kind %s", findings[0].Kind), NextStep: "they appear once those above are resolved",
	})
}

func compareClasses(a, b api.Finding) int {
	return cmp.Or(cmp.Compare(slices.Index(severities, a.Severity), slices.Index(severities, b.Severity)), cmp.Compare(a.Kind, b.Kind))
}

// compareFindings puts a shorter subject first, and so "group 9" before "group 10".
func compareFindings(a, b api.Finding) int {
	return cmp.Or(compareClasses(a, b), cmp.Compare(len(a.Subject), len(b.Subject)),
		cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Description, b.Description))
}

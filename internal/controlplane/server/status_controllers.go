package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const findingControllerDown api.FindingKind = "controller_down"

const reportPath = "/ostraka/v1/report"

// controllerReport is a controller's answer to the leader's status request.
type controllerReport struct {
	// IsVoting is false while the controller rejoins, is stalled, or knows of no leader.
	IsVoting bool          `json:"is_voting"`
	Findings []api.Finding `json:"findings,omitempty"`
	Build    cluster.Build `json:"build"`
	Refusals []refusal     `json:"refusals,omitempty"`
	// Refreshes show the processes that reach this controller, also if they do not reach the leader.
	Refreshes []mapRefresh `json:"refreshes,omitempty"`
}

func (p *peerPort) makeReport(member *etcdMember) *controllerReport {
	report := &controllerReport{IsVoting: member.checkQuorum() == nil && member.isVoter() && !p.isDisputed.Load()}
	report.Build, report.Refusals = wire.GetBuild(), p.refusals.listRefusals()
	report.Refreshes = p.refreshes.listRefreshes(time.Now())
	if certificate := p.config.DashboardCertificate; certificate != nil {
		report.Findings = api.ListCertificateFindings(certificate.LoadLeaf(), "--dashboard-tls-cert", time.Now())
	}
	// etcd does not notice this, because its descriptors stay valid.
	if _, err := os.Stat(member.etcd.Server.Cfg.BackendPath()); err != nil {
		report.Findings = append(report.Findings, api.Finding{
			Kind: api.FindingStoreFilesMissing, Severity: api.HealthDegraded,
			Description: fmt.Sprintf("its database is deleted or inaccessible, so it would lose its state if it stopped: %q", err),
			NextStep:    "run `ostraka cluster backup`; then restore the mount or the permissions, or restart one such controller at a time",
		})
	}
	return report
}

func (p *peerPort) serveReport(member *etcdMember, w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, http.StatusOK, p.makeReport(member))
}

// fetchReports returns an entry for each controller by name, which is nil if it did not answer before ctx ended.
func (p *peerPort) fetchReports(ctx context.Context) map[string]*controllerReport {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	reports := map[string]*controllerReport{p.config.Name: p.makeReport(p.member.Load())}
	for name := range p.config.Peers {
		if name == p.config.Name {
			continue
		}
		calls.Go(func() {
			var report *controllerReport
			if p.callPeer(ctx, http.MethodGet, name, reportPath, api.StatusEndpoint.Wait, &report) != nil {
				report = nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			reports[name] = report
		})
	}
	calls.Wait()
	return reports
}

func (b *statusBuilder) summarizeControllers(leaderName string) {
	for _, name := range slices.Sorted(maps.Keys(b.controllerReports)) {
		report, subject := b.controllerReports[name], "controller "+name
		isUp := report != nil && report.IsVoting
		b.Controllers = append(b.Controllers, api.ControllerStatus{
			Name: name, Up: isUp, IsLeader: name == leaderName, Build: cmp.Or(report, &controllerReport{}).Build,
		})
		if report == nil {
			b.addFindings(api.Finding{
				Kind: findingControllerDown, Severity: api.HealthDegraded, Subject: subject,
				Description: "is down, or does not answer on its peer port", NextStep: "start it, or read its log",
			})
			continue
		}
		if !isUp {
			b.addFindings(api.Finding{
				Kind: findingControllerDown, Severity: api.HealthDegraded, Subject: subject,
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

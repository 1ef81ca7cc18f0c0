package etcdmember

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const reportPath = "/ostraka/v1/report"

// ControllerReport is a controller's answer to the leader's status request.
type ControllerReport struct {
	// IsVoting is false while the controller rejoins, is stalled, or knows of no leader.
	IsVoting bool          `json:"is_voting"`
	Findings []api.Finding `json:"findings,omitempty"`
	Build    cluster.Build `json:"build"`
	Refusals []Refusal     `json:"refusals,omitempty"`
	// Refreshes show the processes that reach this controller, also if they do not reach the leader.
	Refreshes []MapRefresh `json:"refreshes,omitempty"`
	// OldClients has some of the OldClientCount connections.
	OldClients     []api.ClientInfo `json:"old_clients,omitempty"`
	OldClientCount int              `json:"old_client_count,omitempty"`
}

// MakeReport describes this controller.
func (p *PeerPort) MakeReport(member *Member) *ControllerReport {
	report := &ControllerReport{IsVoting: member.checkQuorum() == nil && member.IsVoter() && !p.isDisputed.Load()}
	report.Build, report.Refusals = wire.GetBuild(), p.Refusals.listRefusals()
	report.Refreshes = p.Refreshes.listRefreshes(time.Now())
	report.OldClients, report.OldClientCount = p.Clients.listOldClients()
	if certificate := p.Config.DashboardCertificate; certificate != nil {
		report.Findings = api.ListCertificateFindings(certificate.LoadLeaf(), "--dashboard-tls-cert", time.Now())
	}
	// etcd does not notice this, because its descriptors stay valid.
	if _, err := os.Stat(member.Etcd.Server.Cfg.BackendPath()); err != nil {
		report.Findings = append(report.Findings, api.Finding{
			Kind: api.FindingStoreFilesMissing, Severity: api.HealthDegraded,
			Description: fmt.Sprintf("its database is deleted or inaccessible, so it would lose its state if it stopped: %q", err),
			NextStep:    "run `ostraka cluster backup`; then restore the mount or the permissions, or restart one such controller at a time",
		})
	}
	return report
}

func (p *PeerPort) serveReport(member *Member, w http.ResponseWriter, _ *http.Request) {
	api.WriteJSON(w, http.StatusOK, p.MakeReport(member))
}

// FetchReports returns an entry for each controller by name, which is nil if it did not answer before ctx ended.
func (p *PeerPort) FetchReports(ctx context.Context) map[string]*ControllerReport {
	own := p.MakeReport(p.member.Load())
	reports := fetchFromPeers[ControllerReport](ctx, p, reportPath)
	reports[p.Config.Name] = own
	return reports
}

// fetchFromPeers is FetchReports for any path, and only for the other controllers.
func fetchFromPeers[Reply any](ctx context.Context, p *PeerPort, path string) map[string]*Reply {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	replies := map[string]*Reply{}
	for name := range p.Config.Peers {
		if name == p.Config.Name {
			continue
		}
		calls.Go(func() {
			reply := new(Reply)
			if p.callPeer(ctx, http.MethodGet, name, path, api.StatusEndpoint.Wait, reply) != nil {
				reply = nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			replies[name] = reply
		})
	}
	calls.Wait()
	return replies
}

package etcdmember

import (
	"context"
	"net/http"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// A running controller answers from its mirror, so damage to its database has no effect until etcd sends that file as
// a snapshot. The receiver therefore has the sender check it first.

const databaseCheckPath = "/ostraka/v1/check-database"

// isPeerDamaged is false in doubt, because the mirror checks a snapshot again.
func (p *PeerPort) isPeerDamaged(ctx context.Context, name string) (isDamaged bool) {
	return p.callPeer(ctx, http.MethodPost, name, databaseCheckPath, rejoinTimeout, &isDamaged) == nil && isDamaged
}

func (p *PeerPort) serveDatabaseCheck(member *Member, w http.ResponseWriter, r *http.Request) {
	if p.databaseDamage.Load() == nil {
		content, err := member.ReadBackup(r.Context())
		if err != nil {
			api.WriteError(w, err)
			return
		}
		if _, err := content.DecodeState(); err != nil {
			p.Config.Logger.Error("the controller's database is damaged; it rejoins once the other controllers vote", "error", err)
			p.databaseDamage.Store(new(classifyRecordError(err)))
		}
	}
	api.WriteJSON(w, http.StatusOK, p.databaseDamage.Load() != nil)
}

// handleDatabaseDamage returns databaseDamage once the others can admit this controller again.
// Until then it keeps its vote, which they may need, and lets another send the snapshots.
func (p *PeerPort) handleDatabaseDamage(ctx context.Context) error {
	for wait.Sleep(ctx, databaseInterval) {
		if damage := p.databaseDamage.Load(); damage != nil && p.transferLeadership(ctx) == len(p.Config.Peers)-1 {
			return *damage
		}
	}
	return ctx.Err()
}

// transferLeadership makes another voter lead if this controller does, and returns the number of other voters.
func (p *PeerPort) transferLeadership(ctx context.Context) (voterCount int) {
	member, reports := p.member.Load(), p.FetchReports(ctx)
	ctx, cancel := context.WithTimeout(ctx, leaderTransferTimeout)
	defer cancel()
	server := member.Etcd.Server
	for _, other := range server.Cluster().Members() {
		if report := reports[other.Name]; other.ID == server.MemberID() || report == nil || !report.IsVoting {
			continue
		}
		voterCount++
		if member.CheckLeader() == nil {
			_ = server.MoveLeader(ctx, uint64(server.MemberID()), uint64(other.ID)) // The next call tries again.
		}
	}
	return voterCount
}

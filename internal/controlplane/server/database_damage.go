package server

import (
	"context"
	"net/http"

	"github.com/picoleta/ostraka/internal/base/wait"
)

// A running controller answers from its mirror, so damage to its database has no effect until etcd sends that file as
// a snapshot. The receiver therefore has the sender check it first.

const databaseCheckPath = "/ostraka/v1/check-database"

// isPeerDamaged is false in doubt, because the mirror checks a snapshot again.
func (p *peerPort) isPeerDamaged(ctx context.Context, name string) (isDamaged bool) {
	return p.callPeer(ctx, http.MethodPost, name, databaseCheckPath, rejoinTimeout, &isDamaged) == nil && isDamaged
}

func (p *peerPort) serveDatabaseCheck(member *etcdMember, w http.ResponseWriter, r *http.Request) {
	if p.databaseDamage.Load() == nil {
		content, err := member.readBackup(r.Context())
		if err != nil {
			writeError(w, err)
			return
		}
		if _, err := content.decodeState(); err != nil {
			p.config.Logger.Error("the controller's database is damaged; it rejoins once the other controllers vote", "error", err)
			p.databaseDamage.Store(new(classifyRecordError(err)))
		}
	}
	writeJSON(w, http.StatusOK, p.databaseDamage.Load() != nil)
}

// handleDatabaseDamage returns databaseDamage once the others can admit this controller again.
// Until then it keeps its vote, which they may need, and lets another send the snapshots.
func (p *peerPort) handleDatabaseDamage(ctx context.Context) error {
	for wait.Sleep(ctx, databaseInterval) {
		if damage := p.databaseDamage.Load(); damage != nil && p.transferLeadership(ctx) == len(p.config.Peers)-1 {
			return *damage
		}
	}
	return ctx.Err()
}

// transferLeadership makes another voter lead if this controller does, and returns the number of other voters.
func (p *peerPort) transferLeadership(ctx context.Context) (voterCount int) {
	member, reports := p.member.Load(), p.fetchReports(ctx)
	ctx, cancel := context.WithTimeout(ctx, leaderTransferTimeout)
	defer cancel()
	server := member.etcd.Server
	for _, other := range server.Cluster().Members() {
		if report := reports[other.Name]; other.ID == server.MemberID() || report == nil || !report.IsVoting {
			continue
		}
		voterCount++
		if member.checkLeader() == nil {
			_ = server.MoveLeader(ctx, uint64(server.MemberID()), uint64(other.ID)) // The next call tries again.
		}
	}
	return voterCount
}

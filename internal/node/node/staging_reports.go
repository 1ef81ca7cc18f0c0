package node

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// stagingReports merges the ReportStaging requests of all uploaders, in constant memory for each group.
type stagingReports struct {
	mutex  sync.Mutex
	groups map[cluster.GroupID]*groupStaging
}

type groupStaging struct {
	// incompleteUntil has the time at which the last report that names each slot expires.
	incompleteUntil [cluster.MemberCount]time.Duration
	// epoch is the lowest of the recent reports, until epochUntil.
	epoch      cluster.Epoch
	epochUntil time.Duration
}

func (n *Node) serveReportStaging(request *wire.ReportStaging, responder Responder) wire.Status {
	if n.env.Directory.GetGroup(request.Allocation.Group) == nil {
		return wire.StatusNotReady
	}
	n.stagingReports.addReport(request, n.env.Clock.GetElapsed())
	responder.Reply(successReply)
	return wire.StatusOK
}

func (r *stagingReports) addReport(report *wire.ReportStaging, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	staging := r.groups[report.Allocation.Group]
	if staging == nil {
		if r.groups == nil {
			r.groups = map[cluster.GroupID]*groupStaging{}
		}
		staging = new(groupStaging)
		r.groups[report.Allocation.Group] = staging
	}
	expiresAt := now + coordinator.StagingReportLifetime
	for slot := range report.Incomplete.All() {
		staging.incompleteUntil[slot] = expiresAt
	}
	if report.Epoch <= staging.epoch || staging.epochUntil <= now {
		staging.epoch, staging.epochUntil = report.Epoch, expiresAt
	}
}

// FindIncompleteStaging returns the members of a group that lack stripes of a running upload, according to the uploaders.
func (n *Node) FindIncompleteStaging(id cluster.GroupID) (incomplete cluster.SlotSet) {
	group, now := n.env.Directory.GetGroup(id), n.env.Clock.GetElapsed()
	n.stagingReports.mutex.Lock()
	defer n.stagingReports.mutex.Unlock()
	staging := n.stagingReports.groups[id]
	if staging == nil || group == nil {
		return 0
	}
	if now < staging.epochUntil {
		incomplete = cluster.AllSlots &^ group.GetSlotsJoinedBy(staging.epoch)
	}
	for slot := range cluster.AllSlots.All() {
		if now < staging.incompleteUntil[slot] {
			incomplete.Add(slot)
		}
	}
	return incomplete
}

package health

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// ListFullNodes returns the nodes that are low on space by their last heartbeat.
func (o *overviewState) ListFullNodes() map[cluster.NodeID]bool {
	full := map[cluster.NodeID]bool{}
	for key := range o.heartbeats.Range {
		if sender, _ := key.(state.Process); sender.Role == security.RoleNode && o.getHeartbeat(sender).IsLowOnSpace {
			full[cluster.NodeID(sender.ID)] = true
		}
	}
	return full
}

// FindStalledMembers returns the members that lack history or fragments of current files, and the space for them.
func (e *GroupEvidence) FindStalledMembers() (stalled cluster.SlotSet) {
	for slot := range e.LowOnSpace.All() {
		if report := e.Members[slot]; report != nil && (report.Lagging > 0 || report.MissingFragments > report.ExpiringFragments) {
			stalled.Add(slot)
		}
	}
	return stalled
}

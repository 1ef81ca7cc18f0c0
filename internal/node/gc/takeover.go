package gc

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Every member measures the ages of versions, so any of them can prune. They take turns by rank, which
// keeps a node's connections to a few groups' peers. Two members that prune at once only repeat each other's work.

// minTakeoverDelay is the least time that a member leaves to the one before it.
const minTakeoverDelay = 5 * time.Second

// getResponsibleSlot selects the first member in the order of a group.
func getResponsibleSlot(group cluster.GroupID) cluster.Slot {
	return cluster.Slot(group % cluster.MemberCount)
}

// getTurn counts the slots that precede slot in the order of the group.
func getTurn(group cluster.GroupID, slot cluster.Slot) int {
	return int(slot+cluster.MemberCount-getResponsibleSlot(group)) % cluster.MemberCount
}

// getRank counts the members that precede this node, apart from those that are known to be unavailable.
func (c *Collector) getRank(group *cluster.Group) (rank int) {
	for offset := range cluster.Slot(cluster.MemberCount) {
		member := group.Members[(getResponsibleSlot(group.ID)+offset)%cluster.MemberCount].Node
		if member == c.node {
			break
		}
		if c.env.Transport.GetHealth(member) == wire.HealthUp {
			rank++
		}
	}
	return rank
}

// addTakeoverDelay returns when this member begins work that is due at deadline. It requires the mutex.
func (c *Collector) addTakeoverDelay(allocation cluster.AllocationID, t *tracker, deadline time.Duration) time.Duration {
	if t.rank == 0 || t.isActive {
		return deadline
	}
	delay := minTakeoverDelay + getPruneDelay(c.getRetention(allocation.Group, t))
	return max(deadline, t.lastPruneUptime) + time.Duration(t.rank)*delay
}

// getRetryDelay is the pause after a check that permitted nothing. All members together check less than twice as often as the first.
func (t *tracker) getRetryDelay() time.Duration {
	return time.Duration((t.rank+1)*(t.rank+1)) * maxBackoff
}

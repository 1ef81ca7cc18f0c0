package gc

import (
	"errors"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// An allocation with fewer than K voters can never commit its deletion. A member purges its replica on two independent
// facts: the controllers have the allocation's tombstone, and the members show that no read quorum remains.
// The tombstone alone would let one faulty member, which may submit it, destroy a readable allocation.

var (
	errPurgeUnproven = errors.New("the deleted allocation may have a read quorum or a locked snapshot")
	errReadsParked   = errors.New("reads are parked on the replica")
)

// ObserveTombstone must be called after each start for each deleted allocation in the controllers' catalog. It reads the store.
func (c *Collector) ObserveTombstone(allocation cluster.AllocationID) {
	if group := c.env.Directory.GetGroup(allocation.Group); group != nil && c.mayNeedPurge(group, allocation) {
		c.purges.Add(allocation, 0)
	}
}

// mayNeedPurge excludes a collected replica as long as the map shows K voters.
// Without those, its peers may have purged theirs, and the members' digests would differ for good.
func (c *Collector) mayNeedPurge(group *cluster.Group, allocation cluster.AllocationID) bool {
	if replica.IsPurgeFinished(c.store, allocation) {
		return false
	}
	originalCount := 0
	for _, member := range group.Members {
		if member.JoinEpoch <= allocation.CreationEpoch && !c.catalog.IsRemoved(member.Node) {
			originalCount++
		}
	}
	return originalCount < cluster.DataCount || !c.isCollected(allocation)
}

func (c *Collector) runPurge(allocation cluster.AllocationID, done func(error)) {
	if c.repairer.IsIncoming(allocation.Group) {
		done(errPurgeUnproven) // A handover copies no marker, so the successor purges too.
		return
	}
	group, slot := c.findMembership(allocation.Group)
	if group == nil || !c.mayNeedPurge(group, allocation) {
		done(nil)
		return
	}
	var members []cluster.SlotHolder
	for _, member := range listMembers(group, 0) {
		if !c.catalog.IsRemoved(member.Node) {
			members = append(members, member)
		}
	}
	host.CallPeers(c.env.Transport, members, &wire.Inspect{Allocation: allocation}, func(replies []*wire.InspectReply) {
		// The erasure scans the store, so it leaves the reader of the connection.
		c.env.Clock.AfterFunc(0, func() {
			switch isPermitted, isComplete := evaluatePurge(replies); {
			case !isPermitted && isComplete && c.isCollected(allocation):
				done(nil)
			case !isPermitted:
				done(errPurgeUnproven)
			case !c.replicas.PurgeReplica(allocation, slot):
				done(errReadsParked)
			default:
				c.logger.Info("purged the replica of a deleted allocation without a quorum", "allocation", allocation)
				done(nil)
			}
		})
	})
}

// evaluatePurge takes the replies of the members that are not removed. One that does not answer counts as a voter, and clears isComplete.
func evaluatePurge(replies []*wire.InspectReply) (isPermitted, isComplete bool) {
	voterCount, unknownCount, isLocked := 0, 0, false
	for _, reply := range replies {
		switch {
		case reply != nil && reply.Status == wire.StatusPurged:
			return true, true
		case reply == nil || reply.Status != wire.StatusOK:
			unknownCount++
		case reply.Voting:
			voterCount, isLocked = voterCount+1, isLocked || reply.IsLocked
		}
	}
	// W members have each acknowledged lock.
	isUnlocked := !isLocked && (unknownCount == 0 || voterCount > cluster.MemberCount-cluster.WriteQuorum)
	return isUnlocked && voterCount+unknownCount < cluster.DataCount, unknownCount == 0
}

package gc

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// lossCheck identifies the lost files among the successors of one version, so that each of them gets the whole Timeouts.LostFile.
type lossCheck struct {
	*Collector
	allocation cluster.AllocationID
	group      *cluster.Group
	// ranges has the stripes that remain to be checked.
	ranges []wire.StripeRange
	// digest covers the blobs with a stripe that fewer than cluster.DataCount members hold.
	digest uint64
}

// checkLostFiles calls done with nil if the prune may pass version, of which repair has proved a successor lost.
func (c *Collector) checkLostFiles(allocation cluster.AllocationID, group *cluster.Group, t *tracker, version uint64, done func(error)) {
	check := &lossCheck{Collector: c, allocation: allocation, group: group}
	if c.Timeouts.LostFile == 0 {
		// The digest only keeps the warning from being repeated.
		check.digest = version
	} else {
		check.listRanges(version)
	}
	check.checkRanges(func(err error) {
		if err == nil {
			err = c.waiveLostFile(allocation, t, version, check.digest)
		}
		done(err)
	})
}

func (l *lossCheck) listRanges(version uint64) {
	var snapshot kv.Snapshot
	l.replicas.WithReplica(l.allocation, func(locked *replica.Replica) {
		if state := &locked.GetHeader().State; isUsable(locked) && state.Horizon < version && version <= state.Head.Version {
			snapshot = l.store.NewSnapshot()
		}
	})
	if snapshot == nil {
		return
	}
	defer snapshot.Close()
	for _, blob := range history.ScanSuccessorBlobs(snapshot, l.allocation, version-1, version) {
		for first, count := uint32(0), erasure.CountStripes(blob.Size); first < count; first += wire.MaxCheckedStripes {
			l.ranges = append(l.ranges, wire.StripeRange{Blob: blob, First: first, Count: min(count-first, wire.MaxCheckedStripes)})
		}
	}
}

func (l *lossCheck) checkRanges(done func(error)) {
	if len(l.ranges) == 0 {
		done(nil)
		return
	}
	length := 0
	for stripeCount := uint32(0); length < min(len(l.ranges), wire.MaxCheckedRanges); length++ {
		stripeCount += l.ranges[length].Count
		if stripeCount > wire.MaxCheckedStripes {
			break
		}
	}
	request := &wire.CheckStripes{Allocation: l.allocation, Epoch: l.group.Epoch, Ranges: l.ranges[:length]}
	l.ranges = l.ranges[length:]
	host.CallPeers(l.env.Transport, listMembers(l.group, 0), request, func(replies []*wire.CheckStripesReply) {
		if slices.ContainsFunc(replies, func(reply *wire.CheckStripesReply) bool { return reply == nil || reply.Status != wire.StatusOK }) {
			done(errMemberUnavailable)
			return
		}
		l.addLostBlobs(request.Ranges, replies)
		l.checkRanges(done)
	})
}

func (l *lossCheck) addLostBlobs(ranges []wire.StripeRange, replies []*wire.CheckStripesReply) {
	item := 0
	for _, stripes := range ranges {
		isLost := false
		for range stripes.Count {
			holderCount := 0
			for _, reply := range replies {
				if reply.IsHeld(item) {
					holderCount++
				}
			}
			isLost = isLost || holderCount < cluster.DataCount
			item++
		}
		if isLost {
			l.digest += xxh3.Hash(stripes.Blob.ID.AppendKey(nil))
		}
	}
}

// waiveLostFile lets the prune pass version, once the set of lost files with digest has been the same for Timeouts.LostFile.
func (c *Collector) waiveLostFile(allocation cluster.AllocationID, t *tracker, version, digest uint64) error {
	if digest == 0 {
		return errNotReplicated
	}
	now := c.getUptime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t.lostFile.version != digest {
		t.lostFile = observation{digest, now}
		c.scheduleFlush(allocation)
		c.logger.Warn("pruning waits because a current file cannot be rebuilt; restore or delete it",
			"allocation", allocation, "restorable_version", version-1)
	}
	if c.Timeouts.LostFile == 0 || now-t.lostFile.uptime < c.Timeouts.LostFile {
		return fmt.Errorf("too many members lack a current file, whose earlier content is in version %d", version-1)
	}
	c.logger.Warn("pruning earlier versions of a file that cannot be rebuilt", "allocation", allocation, "version", version)
	t.waivedVersion = version
	return nil
}

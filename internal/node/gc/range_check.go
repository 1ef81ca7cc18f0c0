package gc

import (
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The closing of a range deletes each blob that it does not list, so one absent key would destroy a current file.
// A second member therefore compares the list with its own keys. The published blobs of a sealed range only become fewer.

var errRangesUnconfirmed = errors.New("no other member has compared the published blobs of a range")

// confirmRanges calls done with nil once another member has confirmed the lists of release, which are those at version.
func (c *Collector) confirmRanges(
	group *cluster.Group, owner cluster.AllocationID, version uint64, release history.Release, done func(error),
) {
	request := &wire.CheckRanges{Allocation: owner, Location: release.Location, Version: version}
	for _, change := range release.Deletions {
		if change.Kind == history.ChangeCloseRange {
			request.Ranges = append(request.Ranges, *change.Spread)
		}
	}
	if len(request.Ranges) == 0 {
		done(nil)
		return
	}
	peers := listMembers(group, c.node)
	getHealth := func(peer cluster.SlotHolder) int { return int(c.env.Transport.GetHealth(peer.Node)) }
	slices.SortStableFunc(peers, func(a, b cluster.SlotHolder) int { return getHealth(a) - getHealth(b) })
	c.askForRanges(peers, request, done)
}

// askForRanges asks peers in turn, until one has compared the lists.
func (c *Collector) askForRanges(peers []cluster.SlotHolder, request *wire.CheckRanges, done func(error)) {
	if len(peers) == 0 {
		done(errRangesUnconfirmed)
		return
	}
	reply := new(wire.CheckRangesReply)
	c.env.Transport.Call(peers[0].Node, wire.ClassRepair, request, reply, func(err error) {
		switch {
		case err != nil || !reply.IsCompared:
			c.askForRanges(peers[1:], request, done)
		case reply.HasOmittedBlob:
			c.logger.Error("the replica lacks the key of a published blob; scrub this node", "allocation", request.Allocation)
			done(fmt.Errorf("node ID %d has a published blob that this member lacks", peers[0].Node))
		default:
			done(nil)
		}
	})
}

func (c *Collector) serveCheckRanges(request *wire.CheckRanges) *wire.CheckRangesReply {
	if group, _ := c.findMembership(request.Allocation.Group); group == nil || c.repairer.ExpediteFirstCheck(request.Allocation) {
		return new(wire.CheckRangesReply)
	}
	snapshot, state := c.openSnapshot(request.Allocation)
	if snapshot == nil {
		return new(wire.CheckRangesReply)
	}
	defer snapshot.Close()
	hasOmittedBlob := slices.ContainsFunc(request.Ranges, func(closing history.SpreadChange) bool {
		return history.HasOmittedBlob(snapshot, request.Allocation, request.Location, &closing)
	})
	return &wire.CheckRangesReply{IsCompared: state.Head.Version >= request.Version, HasOmittedBlob: hasOmittedBlob}
}

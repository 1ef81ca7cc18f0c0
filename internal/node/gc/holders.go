package gc

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// holderCounts has the fewest members that hold any one stripe of a file. possible includes those that did not answer.
type holderCounts struct{ confirmed, possible int }

// holderCheck counts the members that hold the stripes of some files.
type holderCheck struct {
	transport wire.Transport
	group     *cluster.Group
	template  wire.CheckStripes
	// ranges has the stripes that remain to be checked, and fileIndexes the index in counts for each.
	ranges      []wire.StripeRange
	fileIndexes []int
	counts      []holderCounts
}

// addFile appends an element to counts. A file that is nil or empty counts as held by all members.
func (h *holderCheck) addFile(file *history.File) {
	h.counts = append(h.counts, holderCounts{cluster.MemberCount, cluster.MemberCount})
	if file == nil {
		return
	}
	for _, extent := range file.Extents {
		end := erasure.CountStripes(extent.Offset + extent.Length)
		for first := erasure.GetStripeIndex(extent.Offset); first < end && !extent.IsHole(); first += wire.MaxCheckedStripes {
			h.ranges = append(h.ranges, wire.StripeRange{Blob: extent.Blob, First: first, Count: min(end-first, wire.MaxCheckedStripes)})
			h.fileIndexes = append(h.fileIndexes, len(h.counts)-1)
		}
	}
}

// countHolders calls done once counts is final.
func (h *holderCheck) countHolders(done func()) {
	if len(h.ranges) == 0 {
		done()
		return
	}
	length := 0
	for stripeCount := uint32(0); length < min(len(h.ranges), wire.MaxCheckedRanges); length++ {
		stripeCount += h.ranges[length].Count
		if stripeCount > wire.MaxCheckedStripes {
			break
		}
	}
	request := h.template
	request.Ranges = h.ranges[:length]
	host.CallPeers(h.transport, listMembers(h.group, 0), &request, func(replies []*wire.CheckStripesReply) {
		item := 0
		for index, stripes := range request.Ranges {
			fewest := &h.counts[h.fileIndexes[index]]
			for range stripes.Count {
				counts := countItemHolders(replies, item)
				*fewest = holderCounts{min(fewest.confirmed, counts.confirmed), min(fewest.possible, counts.possible)}
				item++
			}
		}
		h.ranges, h.fileIndexes = h.ranges[length:], h.fileIndexes[length:]
		h.countHolders(done)
	})
}

func countItemHolders(replies []*wire.CheckStripesReply, item int) (counts holderCounts) {
	for _, reply := range replies {
		if reply == nil || reply.Status != wire.StatusOK {
			counts.possible++
		} else if reply.IsHeld(item) {
			counts.confirmed++
			counts.possible++
		}
	}
	return counts
}

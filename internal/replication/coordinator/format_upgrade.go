package coordinator

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// formatUpgrade selects the batches of a term that raise the allocation's format, at most one for each format.
//
// One offer proves that every node can apply that format. WriteQuorum offers also prove that the cluster version
// survives a recovery of the controllers, which hears all but five nodes. The coordinator's own map proves only the former.
type formatUpgrade struct {
	// offers has the highest format that each slot has offered.
	offers     [cluster.MemberCount]history.Format
	sentFormat history.Format
}

func (u *formatUpgrade) recordOffer(slot cluster.Slot, format history.Format) {
	u.offers[slot] = max(u.offers[slot], min(format, history.CurrentFormat))
}

// takeBatchFormat returns the format of the term's next batch.
func (u *formatUpgrade) takeBatchFormat() history.Format {
	offers := u.offers
	slices.Sort(offers[:])
	format := offers[cluster.MemberCount-cluster.WriteQuorum]
	if format <= max(u.sentFormat, history.BaseFormat) {
		return history.BaseFormat
	}
	u.sentFormat = format
	return format
}

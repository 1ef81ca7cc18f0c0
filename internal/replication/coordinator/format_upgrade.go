package coordinator

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// formatUpgrade selects the format of a term's batches. Only one has format 4, as in release 0.2.0.
// From cluster version 5, each has format 5.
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

// getOfferedFormat returns the highest format that WriteQuorum members have offered.
func (u *formatUpgrade) getOfferedFormat() history.Format {
	offers := u.offers
	slices.Sort(offers[:])
	return offers[cluster.MemberCount-cluster.WriteQuorum]
}

// takeBatchFormat returns the format of the term's next batch.
func (u *formatUpgrade) takeBatchFormat() history.Format {
	format := u.getOfferedFormat()
	if format < 5 && format <= max(u.sentFormat, history.BaseFormat) {
		return history.BaseFormat
	}
	u.sentFormat = format
	return format
}

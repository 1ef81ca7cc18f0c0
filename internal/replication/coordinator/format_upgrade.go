package coordinator

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// formatUpgrade selects the one batch of a term that raises the allocation to history.CurrentFormat.
//
// One offer proves that every node can apply that format. WriteQuorum offers also prove that the cluster version
// survives a recovery of the controllers, which hears all but five nodes. The coordinator's own map proves only the former.
type formatUpgrade struct {
	offers cluster.SlotSet
	isSent bool
}

func (u *formatUpgrade) recordOffer(slot cluster.Slot, format history.Format) {
	if format >= history.CurrentFormat {
		u.offers.Add(slot)
	}
}

// takeBatchFormat returns the format of the term's next batch.
func (u *formatUpgrade) takeBatchFormat() history.Format {
	if u.isSent || u.offers.Count() < cluster.WriteQuorum {
		return history.BaseFormat
	}
	u.isSent = true
	return history.CurrentFormat
}

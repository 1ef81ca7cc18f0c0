package catchup

import (
	"time"

	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A member cannot tell whether a quorum needs it. So a long urgent catch-up yields to other allocations,
// but only so far that it still copies faster than any allocation is written.
const (
	loadedUrgentPageLength = 256
	// maxUrgentPageDelay is about the work of one page, so one allocation takes at most half of a core.
	maxUrgentPageDelay = loadedUrgentPageLength * scheduler.BatchCopyCost
)

// paceUrgentPage charges a page that is not the peer's last to the throttle, and then fetches the next.
func (c *catchUp) paceUrgentPage(page *wire.FetchHistoryReply) {
	r := c.replicator
	r.Throttle.RecordCost(scheduler.RoleTarget, time.Duration(len(page.Batches))*scheduler.BatchCopyCost)
	r.Environment.Clock.AfterFunc(min(r.Throttle.GetDelay(scheduler.RoleTarget), maxUrgentPageDelay), func() { c.takeStep(page.Committed) })
}

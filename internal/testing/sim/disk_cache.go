package sim

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// coldProfile says how often the caches of a schedule's nodes miss, and for how long.
type coldProfile struct {
	missRate  int
	readDelay time.Duration
}

func (s *simulation) drawColdProfile() coldProfile {
	return coldProfile{missRate: drawElement(s, 0, 0, 0, 50, 8, 2), readDelay: drawElement(s, 200*time.Microsecond, 5*time.Millisecond)}
}

// GetCachedView implements kv.Store. Any read may miss, also one that a prefetch has just made.
func (d *disk) GetCachedView() kv.Store {
	if d.cachedView == nil {
		s := d.process.sim
		d.cachedView = memstore.NewCachedView(d, func() bool {
			isMiss := s.drawChance(s.profile.cold.missRate)
			s.markIf(isMiss, markCacheMiss)
			return isMiss
		})
	}
	return d.cachedView
}

// submitTask is the node's node.DiskQueue. Tasks complete in any order, and other events run between them.
func (d *disk) submitTask(_ node.TaskClass, task func()) {
	var delay time.Duration
	if s := d.process.sim; s.profile.cold.missRate != 0 {
		delay = s.drawDuration(s.profile.cold.readDelay/4, s.profile.cold.readDelay)
	}
	d.process.AfterFunc(delay, task)
}

package repair

import "time"

const (
	// tickInterval is the only periodic timer of an idle node. A pause of the
	// process that exceeds tickInterval + pauseThreshold is always detected.
	tickInterval   = 2 * time.Second
	pauseThreshold = 500 * time.Millisecond
)

// scheduleTick detects pauses of this process by the lateness of a timer, and
// starts the periodic comparison that covers lost announcements.
func (r *Repairer) scheduleTick() {
	clock := r.Environment.Clock
	due := clock.GetElapsed() + tickInterval
	clock.AfterFunc(tickInterval, func() {
		if clock.GetElapsed()-due > pauseThreshold {
			r.CompareAll()
		} else {
			r.ComparePeriodically()
		}
		r.Progress.TakeSample(clock.GetElapsed())
		r.UpdateDeadlines()
		r.ScheduleScrub()
		r.scheduleTick()
	})
}

package coordinator

import "time"

// minPause is the lateness of a read's timer from which this process counts as having been suspended.
const minPause = time.Second

// discountPause moves the read's timeouts by the time for which its timer is overdue.
// The transport notices a pause only while it has calls, and so not between the start of a read and its first request.
func (r *quorumRead) discountPause(now time.Duration) {
	if lateness := now - r.timerSetAt - r.interval; lateness >= minPause {
		r.startedAt += lateness
		if r.options.Deadline != 0 {
			r.options.Deadline += lateness
		}
	}
	r.timerSetAt = now
}

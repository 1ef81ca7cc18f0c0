package storage

import "time"

const (
	readTimeSampleCount = 8
	// maxReadTimeSample keeps one or two stalls from making a device slow.
	maxReadTimeSample = 400 * time.Millisecond
	// readTimeLifetime is long, because clients avoid a slow device, which then has few samples.
	readTimeLifetime = 5 * time.Minute
)

// readTimes has the disk time of a device's last foreground operations. It excludes their wait, so load does not raise it.
type readTimes struct {
	samples [readTimeSampleCount]struct {
		endedAt  time.Time
		duration time.Duration
	}
	next int
}

func (r *readTimes) addSample(duration time.Duration, now time.Time) {
	r.samples[r.next].endedAt, r.samples[r.next].duration = now, min(duration, maxReadTimeSample)
	r.next = (r.next + 1) % readTimeSampleCount
}

// getMeanReadTime counts absent and expired samples as 0.
func (q *deviceQueue) getMeanReadTime() (mean time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, sample := range q.readTimes.samples {
		if time.Since(sample.endedAt) < readTimeLifetime {
			mean += sample.duration / readTimeSampleCount
		}
	}
	return mean
}

// GetReadTime returns the mean disk time of the recent uncached reads of fragments, on the slowest device.
func (s *Store) GetReadTime() (readTime time.Duration) {
	for _, d := range s.devices {
		readTime = max(readTime, d.queue.getMeanReadTime())
	}
	return readTime
}

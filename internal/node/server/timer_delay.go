package server

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	timerSampleCount    = 9
	timerSampleLifetime = 10 * time.Second
)

// timerDelays has the lateness of recent timers, which is what a request that arrived at their due time would have waited.
// One report's latency is a single sample, which can miss a process that runs only part of the time.
// journal/slow-node-drain.md has an example.
type timerDelays struct {
	mutex   sync.Mutex
	samples [timerSampleCount]timerSample
	next    int
}

type timerSample struct {
	dueAt time.Time
	delay time.Duration
}

// sleepAndSample sleeps for a random time around mean, so that periodic stalls cannot fall between the samples.
func (d *timerDelays) sleepAndSample(mean time.Duration) {
	dueAt := time.Now().Add(mean/2 + rand.N(mean))
	time.Sleep(time.Until(dueAt))
	d.addSample(timerSample{dueAt, time.Since(dueAt)})
}

func (d *timerDelays) addSample(sample timerSample) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.samples[d.next], d.next = sample, (d.next+1)%timerSampleCount
}

// getMedian counts absent and expired samples as 0, so neither a single pause nor an idle node has a delay.
func (d *timerDelays) getMedian(now time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var delays [timerSampleCount]time.Duration
	for i, sample := range d.samples {
		if now.Sub(sample.dueAt) < timerSampleLifetime {
			delays[i] = sample.delay
		}
	}
	slices.Sort(delays[:])
	return delays[timerSampleCount/2]
}

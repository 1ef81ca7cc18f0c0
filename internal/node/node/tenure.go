package node

import "time"

// Among the thousands of origins of a busy allocation, some always have outdated evidence against any home.
// So a new home has a tenure, in which no displacement counts: journal/busy-allocations.md.
const (
	// minTenureHold is the silence that ends a tenure early. It doubles with each takeover within a tenure,
	// up to maxTenureDoublings times, so that it soon exceeds the rounds of a takeover, however slow those are.
	minTenureHold      = 250 * time.Millisecond
	maxTenureDoublings = 3
	// minTenure is added to that hold.
	minTenure = 2 * time.Second
)

// tenure is the period after a home has taken the ballot from another. The zero value has ended.
type tenure struct {
	startedAt     time.Duration
	takeoverCount int
}

func (t *tenure) getHold() time.Duration {
	return minTenureHold << min(t.takeoverCount-1, maxTenureDoublings)
}

func (t *tenure) isRunning(now time.Duration) bool {
	return t.takeoverCount > 0 && now-t.startedAt < minTenure+t.getHold()
}

// isProtected reports whether a holder that has been silent for silence still has its tenure.
func (t *tenure) isProtected(silence, now time.Duration) bool {
	return t.isRunning(now) && silence < t.getHold()
}

func (t *tenure) recordTakeover(now time.Duration) {
	if !t.isRunning(now) {
		t.takeoverCount = 0
	}
	t.startedAt, t.takeoverCount = now, t.takeoverCount+1
}

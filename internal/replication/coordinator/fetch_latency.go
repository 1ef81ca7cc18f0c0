package coordinator

import (
	"sync/atomic"
	"time"
)

// overdueFactor times the mean latency is exceeded by 2% of the replies of a queue with exponential delays.
const overdueFactor = 4

// FetchLatency is the moving average of the times that members take for the pieces of a range. The zero value has no sample.
// Concurrent samples may overwrite each other.
type FetchLatency struct{ mean atomic.Int64 }

func (l *FetchLatency) addSample(sample time.Duration) {
	mean := time.Duration(l.mean.Load())
	if mean != 0 {
		sample = mean + (min(sample, overdueFactor*mean)-mean)/8
	}
	l.mean.Store(int64(sample))
}

// getOverdueTime returns 0 without a sample.
func (l *FetchLatency) getOverdueTime() time.Duration {
	return overdueFactor * time.Duration(l.mean.Load())
}

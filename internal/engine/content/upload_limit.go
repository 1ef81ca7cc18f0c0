package content

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/staging"
)

// maxUploadStripes bounds the stripes in transit, each of which has 4 MiB of buffers. One draft uses at most half of them.
const maxUploadStripes = 2 * (maxPendingUploads + 1) * staging.MaxWindow

// UploadLimit bounds the memory of the concurrent uploads to one allocation. It is safe for concurrent use.
type UploadLimit struct {
	stripes *semaphore.Weighted

	mutex sync.Mutex
	// outageErr is the error of the last upload if that found no quorum. availableAt is the end of the last one that did.
	outageErr   error
	availableAt time.Time
}

// NewUploadLimit returns a limit without uploads.
func NewUploadLimit() *UploadLimit {
	return &UploadLimit{stripes: semaphore.NewWeighted(maxUploadStripes)}
}

// runUpload is engine.RepeatWhileUnavailable for an upload of size bytes, once it has its turn. A nil limit makes none wait.
// The wait counts towards timeout only while the earlier uploads find no quorum, so overload fails none, and timeouts do not add up.
func (l *UploadLimit) runUpload(ctx context.Context, size int64, timeout time.Duration, attempt func() error) error {
	if l == nil {
		return engine.RepeatWhileUnavailable(ctx, timeout, attempt)
	}
	startedAt, stripeCount := time.Now(), min((size+erasure.StripeSize-1)/erasure.StripeSize, staging.MaxWindow)
	if !l.stripes.TryAcquire(stripeCount) {
		if err := l.stripes.Acquire(ctx, stripeCount); err != nil {
			return err
		}
		if outageDuration, err := l.getOutage(startedAt); err != nil {
			if timeout -= outageDuration; timeout <= 0 {
				l.stripes.Release(stripeCount)
				return err
			}
		}
	}
	defer l.stripes.Release(stripeCount)
	err := engine.RepeatWhileUnavailable(ctx, timeout, attempt)
	l.recordResult(err)
	return err
}

// getOutage returns nil unless the last upload found no quorum. The duration omits the time before minStart.
func (l *UploadLimit) getOutage(minStart time.Time) (time.Duration, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return min(time.Since(minStart), time.Since(l.availableAt)), l.outageErr
}

func (l *UploadLimit) recordResult(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil {
		l.outageErr, l.availableAt = nil, time.Now()
	} else if errors.Is(err, engine.ErrUnavailable) {
		l.outageErr = err
	}
}

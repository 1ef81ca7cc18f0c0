package gateway

import (
	"log/slog"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	omittedIDInterval    = 500 * time.Millisecond
	maxOmittedIDsPerLine = 1000
)

// failureLog logs the ID of each failed request. It limits the lines with details, which an outage would produce for each request.
type failureLog struct {
	logger  *slog.Logger
	limiter *rate.Limiter

	mutex      sync.Mutex
	omittedIDs []string
}

func newFailureLog(logger *slog.Logger) *failureLog {
	return &failureLog{logger: logger, limiter: rate.NewLimiter(1, 20)}
}

func (l *failureLog) logFailure(r *request, err error) {
	if l.limiter.Allow() {
		l.logger.Warn("request failed", "method", r.Method, "bucket", r.bucket, "key", r.key, "request_id", string(r.id[:]), "error", err)
		return
	}
	l.mutex.Lock()
	l.omittedIDs = append(l.omittedIDs, string(r.id[:]))
	omittedCount := len(l.omittedIDs)
	l.mutex.Unlock()
	switch omittedCount {
	case 1:
		time.AfterFunc(omittedIDInterval, l.flushOmittedIDs)
	case maxOmittedIDsPerLine:
		l.flushOmittedIDs()
	}
}

func (l *failureLog) flushOmittedIDs() {
	l.mutex.Lock()
	ids := l.omittedIDs
	l.omittedIDs = nil
	l.mutex.Unlock()
	if len(ids) > 0 {
		l.logger.Warn("further requests failed", "count", len(ids), "request_ids", strings.Join(ids, ","))
	}
}

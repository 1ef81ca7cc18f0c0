package injector

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
	"github.com/picoleta/ostraka/test/faults/workload"
)

const (
	statusInterval = 200 * time.Millisecond
	statusTimeout  = 10 * time.Second
)

// statusRecorder asks for the status continuously.
type statusRecorder struct {
	cancel  context.CancelFunc
	stopped chan struct{}

	mutex    sync.Mutex
	statuses []record.Status
}

func startStatusRecorder(ctx context.Context, observer *client.Client) *statusRecorder {
	ctx, cancel := context.WithCancel(ctx)
	r := &statusRecorder{cancel: cancel, stopped: make(chan struct{})}
	go func() {
		defer close(r.stopped)
		for workload.Sleep(ctx, statusInterval) {
			status := fetchStatus(ctx, observer)
			r.mutex.Lock()
			if ctx.Err() == nil {
				r.statuses = append(r.statuses, status)
			}
			r.mutex.Unlock()
		}
	}()
	return r
}

func fetchStatus(ctx context.Context, observer *client.Client) (recorded record.Status) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	recorded.Begun = record.GetTime()
	status, err := observer.GetStatus(ctx)
	recorded.Ended = record.GetTime()
	if err != nil {
		recorded.Causes = []string{err.Error()}
		return recorded
	}
	recorded.Health, recorded.Causes = string(status.Health), status.Causes
	for _, file := range status.UnrebuildableFiles {
		recorded.LostFiles = append(recorded.LostFiles, fmt.Sprintf("%s/%s (%s)", file.Allocation, file.Path, file.Kind))
	}
	return recorded
}

// checkAnyStatus returns an error that shows the last status, unless one that began after start satisfies isMatch.
func (r *statusRecorder) checkAnyStatus(start int64, isMatch func(record.Status) bool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var last record.Status
	for _, last = range r.statuses {
		if last.Begun >= start && isMatch(last) {
			return nil
		}
	}
	return fmt.Errorf("the last status has health %q and causes %q", last.Health, last.Causes)
}

// stopRecording accepts a nil recorder.
func (r *statusRecorder) stopRecording() []record.Status {
	if r == nil {
		return nil
	}
	r.cancel()
	<-r.stopped
	return r.statuses
}

// waitForStatus returns once a status that began after the call satisfies isMatch.
func (i *injector) waitForStatus(isMatch func(record.Status) bool) {
	i.waitForStatusSince(record.GetTime(), isMatch)
}

func (i *injector) waitForStatusSince(start int64, isMatch func(record.Status) bool) {
	i.retryStep(func(context.Context) error {
		return i.statuses.checkAnyStatus(start, isMatch)
	})
}

func (i *injector) waitUntilHealthy() {
	i.waitForStatus(func(status record.Status) bool { return status.Health == record.HealthHealthy })
}

func (i *injector) waitForNewStatus() {
	i.waitForStatus(hasHealth)
}

func hasHealth(status record.Status) bool { return status.Health != "" }

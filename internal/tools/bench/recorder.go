package bench

import (
	"sync"
	"time"
)

// recorder builds a Report from concurrent workers.
type recorder struct {
	config *Config

	mutex   sync.Mutex
	report  *Report
	windows [][operationCount]Statistics
}

func newRecorder(config *Config) *recorder {
	report := newReport(config)
	return &recorder{config: config, report: report, windows: make([][operationCount]Statistics, len(report.Windows))}
}

// recordUntimed counts the failure, if any, of an operation outside the load.
func (r *recorder) recordUntimed(result outcome) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.countFailure(result.err)
}

// recordTimed records an operation of the load, which ends now.
func (r *recorder) recordTimed(operation Operation, intendedTime, sendTime time.Time, result outcome) {
	endTime := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index, found := r.findWindow(endTime); found && result.err == nil {
		statistics, seconds := &r.windows[index][operation], r.report.Windows[index].DurationSeconds
		statistics.OperationsPerSecond += 1 / seconds
		statistics.MiBPerSecond += float64(result.byteCount) / (1 << 20) / seconds
	}
	index, found := r.findWindow(intendedTime)
	if !found {
		r.report.countFailure(result.err)
		return
	}
	r.windows[index][operation].addOutcome(result, r.report.countFailure(result.err), endTime.Sub(intendedTime), r.config.Timeout)
	r.report.SendDelay.recordDuration(sendTime.Sub(intendedTime))
}

func (r *recorder) findWindow(instant time.Time) (int, bool) {
	offset := instant.Sub(r.config.StartTime) - r.config.WarmUp
	return int(offset / r.config.Window), offset >= 0 && offset < r.config.Duration
}

// finishReport is called once, after the workers have stopped.
func (r *recorder) finishReport() *Report {
	r.report.Generators = []Config{*r.config}
	for index := range r.windows {
		for operation, weight := range r.config.Mix {
			if weight > 0 {
				r.report.addToWindow(index, Operation(operation).String(), &r.windows[index][operation])
				r.report.addToWindow(index, allOperations, &r.windows[index][operation])
			}
		}
	}
	return r.report
}

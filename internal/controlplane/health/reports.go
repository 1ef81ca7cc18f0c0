package health

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// Once half of the nodes have answered, a round waits for the others until
// stragglerFactor times as long has passed, within these bounds.
const (
	minRoundTimeout = 500 * time.Millisecond
	MaxRoundTimeout = 1500 * time.Millisecond
	stragglerFactor = 4
)

// A round releases its requests one after another, because nodes that share a machine and
// all report at once would delay its foreground requests. journal/status.md has the measurements.
const (
	releaseInterval = 400 * time.Microsecond
	// syncReleaseInterval applies to reports that cost only a sync, and that a caller awaits.
	syncReleaseInterval = 100 * time.Microsecond
	maxReleaseTime      = 200 * time.Millisecond
)

// ReportCollector asks nodes for reports in numbered rounds, which their held
// heartbeats deliver. A node gathers a report after it receives the number, so the
// report is newer than the request without any comparison of clocks.
type ReportCollector struct {
	RoundStarted wait.Broadcast

	mutex sync.Mutex
	// lastRound starts at random, so that a report for another controller's round never counts.
	lastRound uint64
	// open is in order of number.
	open []*Round
}

// Round is one request to each of some nodes.
type Round struct {
	number                 uint64
	start                  time.Time
	requests               map[cluster.NodeID]*api.ReportRequest
	releaseTimes           map[cluster.NodeID]time.Time
	Reports                map[cluster.NodeID]TimedReport
	halfComplete, complete chan struct{}
	// requiredCount reports complete the round.
	requiredCount int
}

// TimedReport has a nil NodeReport if the node did not answer.
type TimedReport struct {
	*api.NodeReport
	latency time.Duration
}

func newReportCollector() *ReportCollector { return &ReportCollector{lastRound: rand.Uint64() >> 1} }

// ListRequests returns the node's requests of the open rounds that follow lastReceived.
// If it withholds one, released delivers when that is due.
func (r *ReportCollector) ListRequests(id cluster.NodeID, lastReceived uint64) (requests []*api.ReportRequest, released <-chan time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, open := range r.open {
		if request := open.requests[id]; request != nil && (open.number > lastReceived || lastReceived > r.lastRound) {
			if delay := time.Until(open.releaseTimes[id]); delay > 0 {
				return requests, time.After(delay)
			}
			requests = append(requests, request)
		}
	}
	return requests, nil
}

// CollectReports numbers and sends requests, and returns once all are answered or the round times out.
func (r *ReportCollector) CollectReports(ctx context.Context, requests map[cluster.NodeID]*api.ReportRequest) *Round {
	return r.CollectFirstReports(ctx, requests, len(requests))
}

// CollectFirstReports is CollectReports, but returns once requiredCount requests are answered.
func (r *ReportCollector) CollectFirstReports(
	ctx context.Context, requests map[cluster.NodeID]*api.ReportRequest, requiredCount int,
) *Round {
	current := &Round{
		start: time.Now(), requests: requests, Reports: map[cluster.NodeID]TimedReport{},
		halfComplete: make(chan struct{}), complete: make(chan struct{}), requiredCount: min(requiredCount, len(requests)),
	}
	if len(requests) == 0 {
		return current
	}
	current.scheduleReleases()
	r.mutex.Lock()
	r.lastRound++
	current.number, r.open = r.lastRound, append(r.open, current)
	for _, request := range requests {
		request.Round = current.number
	}
	r.mutex.Unlock()
	r.RoundStarted.Notify()
	current.waitForReports(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.open = slices.DeleteFunc(r.open, func(open *Round) bool { return open == current })
	return current
}

func (r *Round) scheduleReleases() {
	interval := min(releaseInterval, maxReleaseTime/time.Duration(len(r.requests)))
	r.releaseTimes = make(map[cluster.NodeID]time.Time, len(r.requests))
	for id, request := range r.requests {
		if request.SyncsRecords {
			interval = min(interval, syncReleaseInterval)
		}
		r.releaseTimes[id] = r.start.Add(time.Duration(len(r.releaseTimes)) * interval)
	}
}

// getMinTimeout outlasts long probes and searches, because one node's quick answer says nothing about the duration of another's success.
func (r *Round) getMinTimeout() time.Duration {
	for _, request := range r.requests {
		if request.ProbeTimeout > minRoundTimeout {
			return request.ProbeTimeout + minRoundTimeout
		}
		if len(request.LostBlobs) > 0 {
			return api.LostBlobSearchTimeout + minRoundTimeout
		}
	}
	return minRoundTimeout
}

func (r *Round) waitForReports(ctx context.Context) {
	minTimeout := r.getMinTimeout()
	ctx, cancel := context.WithTimeout(ctx, max(minTimeout, MaxRoundTimeout))
	defer cancel()
	select {
	case <-r.halfComplete:
	case <-ctx.Done():
	}
	elapsed := time.Since(r.start)
	select {
	case <-r.complete:
	case <-time.After(max(minTimeout, stragglerFactor*elapsed) - elapsed):
	case <-ctx.Done():
	}
}

// AddReport ignores a submission that no open round awaits.
func (r *ReportCollector) AddReport(id cluster.NodeID, submission *api.ReportSubmission) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, open := range r.open {
		if open.number != submission.Round || open.requests[id] == nil || open.Reports[id].NodeReport != nil {
			continue
		}
		open.Reports[id] = TimedReport{&submission.Report, time.Since(open.releaseTimes[id])}
		if len(open.Reports) == (len(open.requests)+1)/2 {
			close(open.halfComplete)
		}
		if len(open.Reports) == open.requiredCount {
			close(open.complete)
		}
	}
}

func (r *Round) getMedian(getValue func(TimedReport) time.Duration) time.Duration {
	values := []time.Duration{0}
	for _, report := range r.Reports {
		values = append(values, getValue(report))
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func (r *Round) findReport(node cluster.NodeID, id cluster.GroupID) *api.GroupReport {
	if report := r.Reports[node].NodeReport; report != nil {
		if index := slices.IndexFunc(report.Groups, func(group api.GroupReport) bool { return group.Group == id }); index >= 0 {
			return &report.Groups[index]
		}
	}
	return nil
}

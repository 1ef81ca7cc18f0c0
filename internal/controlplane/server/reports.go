package server

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// Once half of the nodes have answered, a round waits for the others until
// stragglerFactor times as long has passed, within these bounds.
const (
	minRoundTimeout = 500 * time.Millisecond
	maxRoundTimeout = 1500 * time.Millisecond
	stragglerFactor = 4
)

// A round releases its requests one after another, because nodes that share a machine and
// all report at once would delay its foreground requests. journal/status.md has the measurements.
const (
	releaseInterval = 400 * time.Microsecond
	maxReleaseTime  = 200 * time.Millisecond
)

// reportCollector asks nodes for reports in numbered rounds, which their held
// heartbeats deliver. A node gathers a report after it receives the number, so the
// report is newer than the request without any comparison of clocks.
type reportCollector struct {
	roundStarted broadcast

	mutex sync.Mutex
	// lastRound starts at random, so that a report for another controller's round never counts.
	lastRound uint64
	// open is in order of number.
	open []*round
}

// round is one request to each of some nodes.
type round struct {
	number                 uint64
	start                  time.Time
	requests               map[cluster.NodeID]*api.ReportRequest
	releaseTimes           map[cluster.NodeID]time.Time
	reports                map[cluster.NodeID]timedReport
	halfComplete, complete chan struct{}
	// requiredCount reports complete the round.
	requiredCount int
}

type timedReport struct {
	*api.NodeReport
	latency time.Duration
}

func newReportCollector() *reportCollector { return &reportCollector{lastRound: rand.Uint64() >> 1} }

// listRequests returns the node's requests of the open rounds that follow lastReceived.
// If it withholds one, released delivers when that is due.
func (r *reportCollector) listRequests(id cluster.NodeID, lastReceived uint64) (requests []*api.ReportRequest, released <-chan time.Time) {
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

// collectReports numbers and sends requests, and returns once all are answered or the round times out.
func (r *reportCollector) collectReports(ctx context.Context, requests map[cluster.NodeID]*api.ReportRequest) *round {
	return r.collectFirstReports(ctx, requests, len(requests))
}

// collectFirstReports is collectReports, but returns once requiredCount requests are answered.
func (r *reportCollector) collectFirstReports(
	ctx context.Context, requests map[cluster.NodeID]*api.ReportRequest, requiredCount int,
) *round {
	current := &round{
		start: time.Now(), requests: requests, reports: map[cluster.NodeID]timedReport{},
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
	r.roundStarted.notify()
	current.waitForReports(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.open = slices.DeleteFunc(r.open, func(open *round) bool { return open == current })
	return current
}

func (r *round) scheduleReleases() {
	interval := min(releaseInterval, maxReleaseTime/time.Duration(len(r.requests)))
	r.releaseTimes = make(map[cluster.NodeID]time.Time, len(r.requests))
	for id := range r.requests {
		r.releaseTimes[id] = r.start.Add(time.Duration(len(r.releaseTimes)) * interval)
	}
}

// getMinTimeout outlasts long probes, because a quick failure of one prober says nothing about the duration of another's success.
func (r *round) getMinTimeout() time.Duration {
	for _, request := range r.requests {
		if request.ProbeTimeout > minRoundTimeout {
			return request.ProbeTimeout + minRoundTimeout
		}
	}
	return minRoundTimeout
}

func (r *round) waitForReports(ctx context.Context) {
	minTimeout := r.getMinTimeout()
	ctx, cancel := context.WithTimeout(ctx, max(minTimeout, maxRoundTimeout))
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

func (r *reportCollector) addReport(id cluster.NodeID, submission *api.ReportSubmission) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, open := range r.open {
		if open.number != submission.Round || open.requests[id] == nil || open.reports[id].NodeReport != nil {
			continue
		}
		open.reports[id] = timedReport{&submission.Report, time.Since(open.releaseTimes[id])}
		if len(open.reports) == (len(open.requests)+1)/2 {
			close(open.halfComplete)
		}
		if len(open.reports) == open.requiredCount {
			close(open.complete)
		}
	}
}

func (c *controller) recordReport(ctx context.Context, from caller, submission *api.ReportSubmission) (*api.Empty, error) {
	if from.kind == gateways {
		c.gatewayRounds.addReport(cluster.NodeID(from.ID), submission)
		return &api.Empty{}, nil
	}
	if err := c.verifyIncarnation(ctx, from, submission.Incarnation); err != nil {
		return nil, err
	}
	c.reports.addReport(cluster.NodeID(from.ID), submission)
	return &api.Empty{}, c.updateCapacity(ctx, cluster.NodeID(from.ID), submission.Report.CapacityBytes)
}

func (r *round) getMedian(getValue func(timedReport) time.Duration) time.Duration {
	values := []time.Duration{0}
	for _, report := range r.reports {
		values = append(values, getValue(report))
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func (r *round) findReport(node cluster.NodeID, id cluster.GroupID) *api.GroupReport {
	if report := r.reports[node].NodeReport; report != nil {
		if index := slices.IndexFunc(report.Groups, func(group api.GroupReport) bool { return group.Group == id }); index >= 0 {
			return &report.Groups[index]
		}
	}
	return nil
}

package controller

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
)

// reportCollector asks nodes for reports in numbered rounds. A node gathers a
// report after it receives the number, so a report for a request's round, or a
// later one, is newer than the request without any comparison of clocks.
type reportCollector struct {
	roundStarted broadcast

	mutex sync.Mutex
	// round starts at random, so that a report for another controller's round never counts.
	round       uint64
	collections map[*collection]struct{}
}

// collection is one request's reports.
type collection struct {
	round    uint64
	reports  map[cluster.NodeID]*control.NodeReport
	awaited  map[cluster.NodeID]bool
	complete chan struct{}
}

func newReportCollector() *reportCollector {
	return &reportCollector{round: rand.Uint64() >> 1, collections: map[*collection]struct{}{}}
}

// getOpenRound returns 0 if no request waits for reports.
func (r *reportCollector) getOpenRound() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.collections) == 0 {
		return 0
	}
	return r.round
}

// collectReports returns the reports that have arrived once all awaited nodes have answered, or at timeout.
func (r *reportCollector) collectReports(ctx context.Context, awaited map[cluster.NodeID]bool, timeout time.Duration) map[cluster.NodeID]*control.NodeReport {
	if len(awaited) == 0 {
		return nil
	}
	request := &collection{reports: map[cluster.NodeID]*control.NodeReport{}, awaited: awaited, complete: make(chan struct{})}
	r.mutex.Lock()
	r.round++
	request.round, r.collections[request] = r.round, struct{}{}
	r.mutex.Unlock()
	r.roundStarted.notify()
	select {
	case <-request.complete:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.collections, request)
	return request.reports
}

func (r *reportCollector) addReport(id cluster.NodeID, submission *control.ReportSubmission) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for request := range r.collections {
		if request.round > submission.Round || submission.Round > r.round {
			continue
		}
		request.reports[id] = &submission.Report
		if delete(request.awaited, id); len(request.awaited) == 0 {
			delete(r.collections, request)
			close(request.complete)
		}
	}
}

func (c *controller) recordReport(ctx context.Context, from caller, submission *control.ReportSubmission) (*control.Empty, error) {
	if err := c.verifyIncarnation(ctx, from, submission.Incarnation); err != nil {
		return nil, err
	}
	c.reports.addReport(cluster.NodeID(from.ID), submission)
	return &control.Empty{}, nil
}

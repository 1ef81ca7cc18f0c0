package api

import (
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// maxReportCount bounds the reports that a process gathers at once, and the requests that wait.
const maxReportCount = 32

// AnswerReportRequests answers the requests that heartbeats deliver with collectReport, until Close.
func (c *Client) AnswerReportRequests(collectReport func(*ReportRequest) NodeReport) {
	c.workers.Go(func() {
		var reports errgroup.Group
		reports.SetLimit(maxReportCount)
		for {
			select {
			case <-c.lifetime.Done():
				_ = reports.Wait() // No task returns an error.
				return
			case request := <-c.reportRequests:
				reports.Go(func() error {
					submission := ReportSubmission{Incarnation: c.incarnation, Round: request.Round}
					if request.Traffic != nil {
						submission.Report.Traffic = c.traffic.serveRequest(request.Traffic)
					} else {
						submission.Report = collectReport(request)
					}
					if err := send(c.lifetime, c.transport, SubmitReportEndpoint, &submission); err != nil {
						c.logger.Debug("status report failed", "error", err)
					}
					return nil
				})
			}
		}
	})
}

// sendHeartbeat takes the disks of a node's recovery record, or nil.
func (c *Client) sendHeartbeat(knownDisks map[cluster.NodeID]DiskPosition) error {
	heartbeat := c.newMapRequest()
	heartbeat.ReportRound, heartbeat.Space = c.reportRound.Load(), c.spaceReport.Load()
	if len(knownDisks) > 0 {
		heartbeat.DiskDigest = HashDisks(knownDisks)
	}
	delta, err := call(c.lifetime, c.transport, HeartbeatEndpoint, heartbeat)
	if err == nil {
		err = delta.ForNode.restoreDisks(knownDisks)
	}
	if err != nil {
		return err
	}
	c.applyDelta(delta)
	for _, request := range delta.ReportRequests {
		c.reportRound.Store(request.Round)
		select {
		case c.reportRequests <- request:
		default: // The round ends without this report.
		}
	}
	return nil
}

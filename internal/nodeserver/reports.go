package nodeserver

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/control"
)

// positionSampleInterval keeps a busy node from waking a goroutine for each sync.
const positionSampleInterval = 50 * time.Millisecond

// reportPositions passes the synced position to the controllers, which thereby recognize an old copy of the disk.
func (s *server) reportPositions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.disk.store.GetSyncNotifications():
			s.control.NotifyPosition(s.disk.GetSyncedPosition())
			time.Sleep(positionSampleInterval)
		}
	}
}

// collectReport describes only durable state: a commit counts as up to date once it is flushed.
func (s *server) collectReport() control.NodeReport {
	isReady := s.node.IsReady()
	var report control.NodeReport
	for _, status := range s.node.GetRepairer().GetStatus() {
		report.Groups = append(report.Groups, control.GroupReport{
			Group:            status.Group,
			Epoch:            status.Epoch,
			Digest:           status.Digest,
			Allocations:      status.AllocationCount,
			Lagging:          status.LaggingCount,
			Tentative:        status.TentativeCount,
			MissingFragments: status.MissingFragmentCount,
			Unverified:       status.IsUnverified || !isReady,
		})
	}
	s.disk.flush()
	report.UsedBytes = s.disk.store.GetUsage().Used
	return report
}

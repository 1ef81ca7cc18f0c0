package server

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/inventory"
)

const spaceReportInterval = time.Second

// reportSpace runs apart from the heartbeats that carry its result, because a sample blocks while the filesystem hangs.
func (s *server) reportSpace(ctx context.Context) {
	for {
		s.control.SetLowOnSpace(s.disk.store.GetSpaceLevel() != kv.SpaceAvailable)
		s.control.SetSpaceReport(s.measureSpace())
		select {
		case <-ctx.Done():
			return
		case <-time.After(spaceReportInterval):
		}
	}
}

func (s *server) measureSpace() *api.SpaceReport {
	usage, usableBytes := s.disk.store.GetUsableSpace()
	report := &api.SpaceReport{
		UsedBytes: usage.Used, AvailableBytes: usage.Available, UsableBytes: usableBytes,
		Slots: map[cluster.GroupID]api.SlotReport{},
	}
	s.node.GetRepairer().VisitAllEntries(func(entry *inventory.Entry) {
		slot := report.Slots[entry.Allocation.Group]
		slot.ByteCount += entry.Usage.EstimateSlotBytes()
		slot.VersionSum += entry.Version
		report.Slots[entry.Allocation.Group] = slot
	})
	return report
}

// listUsage answers ReportRequest.UsageGroups from memory.
func (s *server) listUsage(groups []cluster.GroupID) map[cluster.GroupID]api.GroupUsage {
	usage := map[cluster.GroupID]api.GroupUsage{}
	for _, id := range groups {
		usage[id] = api.GroupUsage{}
	}
	s.node.GetRepairer().VisitAllEntries(func(entry *inventory.Entry) {
		if groupUsage, size := usage[entry.Allocation.Group], entry.Usage; groupUsage != nil && size != (inventory.Usage{}) {
			groupUsage[entry.Allocation.Serial] = api.ReplicaUsage{
				FileCount: size.FileCount, ByteCount: size.FileBytes, RetainedBytes: size.RetainedBytes, StoredBytes: size.StoredBytes,
			}
		}
	})
	return usage
}

package server

import (
	"context"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// lookUpGroup tells a node what became of a group that is not in its map.
func (c *controller) lookUpGroup(ctx context.Context, from caller, query *api.GroupQuery) (*api.GroupVerdict, error) {
	if err := c.mirror.Synchronize(ctx); err != nil {
		return nil, err
	}
	c.mirror.Mutex.RLock()
	defer c.mirror.Mutex.RUnlock()
	return recovery.JudgeGroup(c.mirror.State, cluster.NodeID(from.ID), query)
}

// discardGroup asks the named nodes whether they still keep the data that the admin has read about.
func (c *controller) discardGroup(ctx context.Context, _ caller, request *api.DiscardRequest) (*api.Empty, error) {
	requests := map[cluster.NodeID]*api.ReportRequest{}
	reporters := etcdmember.ReadState(c.mirror, func(s *state.State) map[cluster.NodeID]uint64 {
		incarnations := map[cluster.NodeID]uint64{}
		for id, disk := range s.Disks {
			if slices.Contains(request.Nodes, s.Nodes[id].Name) {
				incarnations[id], requests[id] = disk.Incarnation, &api.ReportRequest{IsRepairOnly: true}
			}
		}
		return incarnations
	})
	reports := c.health.Reports.CollectReports(ctx, requests).Reports
	maps.DeleteFunc(reporters, func(id cluster.NodeID, _ uint64) bool {
		return reports[id].NodeReport == nil || !slices.Contains(reports[id].UnknownGroups, request.Group)
	})
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error { return recovery.DiscardGroup(t, request, reporters) })
}

// addNodeDelta completes a delta that is about to be sent.
func addNodeDelta(s *state.State, delta *api.MapDelta, from caller) {
	if from.kind != nodes {
		return
	}
	recovery.CompleteNodeDelta(s, delta, from.Peer)
	extra := delta.ForNode
	extra.ShardDigest = s.Shards.TotalDigest
	addRevocations := func(record *state.KeyRecord) bool {
		if record.IsRevoked {
			extra.RevokedKeys = append(extra.RevokedKeys, record.ID)
		} else if record.ReductionCount > 0 {
			extra.ReductionCounts[record.ID] = record.ReductionCount
		}
		return true
	}
	if delta.ClearCaches {
		s.Keys.Ascend(addRevocations)
	}
	for _, keyID := range delta.ChangedKeys {
		addRevocations(s.GetKeyRecord(keyID))
	}
}

package server

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) beginTraffic(ctx context.Context, _ caller, request *api.TrafficRequest) (*api.Empty, error) {
	request.IsEnd = false
	_, err := c.collectTraffic(ctx, request)
	return &api.Empty{}, err
}

func (c *controller) endTraffic(ctx context.Context, _ caller, request *api.TrafficRequest) (*api.Traffic, error) {
	request.IsEnd = true
	traffic, err := c.collectTraffic(ctx, request)
	if err != nil {
		return nil, err
	}
	traffic.Rows = etcdmember.ReadState(c.mirror, func(s *state.State) []api.TrafficRow { return mergeTraffic(s, traffic.Rows) })
	traffic.Rows = api.RankTraffic(traffic.Rows, api.MaxTrafficRows)
	return traffic, nil
}

// collectTraffic sends request to each node and gateway that is up, and returns all their rows.
func (c *controller) collectTraffic(ctx context.Context, request *api.TrafficRequest) (*api.Traffic, error) {
	if err := cmp.Or(request.Validate(), c.health.WaitForFailover(ctx)); err != nil {
		return nil, err
	}
	names := map[*health.ReportCollector]map[cluster.NodeID]string{c.health.Reports: {}, c.health.GatewayRounds: {}}
	c.mirror.Mutex.RLock()
	for id, node := range c.mirror.State.Nodes {
		if node.Up && node.State != cluster.NodeRemoved {
			names[c.health.Reports][id] = node.Name
		}
	}
	for id, gateway := range c.mirror.State.Gateways {
		if gateway.Up && !gateway.IsRemoved {
			names[c.health.GatewayRounds][cluster.NodeID(id)] = gateway.Name
		}
	}
	c.mirror.Mutex.RUnlock()
	var mutex sync.Mutex
	var rounds sync.WaitGroup
	traffic := new(api.Traffic)
	for collector, processes := range names {
		requests := map[cluster.NodeID]*api.ReportRequest{}
		for id := range processes {
			// A node of release 0.2.0 ignores Traffic, and then reports no group.
			requests[id] = &api.ReportRequest{Traffic: request, IsRepairOnly: true}
		}
		rounds.Go(func() {
			reports := collector.CollectReports(ctx, requests).Reports
			mutex.Lock()
			defer mutex.Unlock()
			for id, name := range processes {
				if report := reports[id].NodeReport; report != nil && report.Traffic != nil {
					traffic.Rows = append(traffic.Rows, report.Traffic...)
				} else {
					traffic.Unreported = append(traffic.Unreported, name)
				}
			}
		})
	}
	rounds.Wait()
	slices.Sort(traffic.Unreported)
	return traffic, nil
}

// mergeTraffic adds up the rows of each flow, and names it. A data allocation counts as its owner.
func mergeTraffic(s *state.State, rows []api.TrafficRow) []api.TrafficRow {
	merged, indexes := []api.TrafficRow{}, map[api.Flow]int{}
	for _, row := range rows {
		if record := s.GetAllocationByID(row.AllocationID); record != nil {
			row.Allocation = s.GetOwner(record).Name
		} else if row.AllocationID != (cluster.AllocationID{}) {
			row.Allocation = row.AllocationID.String()
		}
		row.AllocationID = cluster.AllocationID{}
		if index, isKnown := indexes[row.Flow]; isKnown {
			api.AddRates(&merged[index], &row)
			continue
		}
		if key := s.GetKeyRecord(row.KeyID); key != nil {
			row.KeyName = key.Name
		}
		indexes[row.Flow], merged = len(merged), append(merged, row)
	}
	return merged
}

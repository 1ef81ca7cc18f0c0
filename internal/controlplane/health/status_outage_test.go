package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestStatusLeadsWithALostFailureDomain(t *testing.T) {
	s := newStatusScenario(t, 15, 40, 8000)
	s.stopNodes(599, 600)
	require.Nil(t, s.buildStatus().Outage)

	s.stopNodes(1, 40)
	s.slotBytes, s.replacementDelay = map[cluster.GroupID]int64{}, 12*time.Minute
	affectedCount, slotCount := 0, 0
	for id, group := range s.view.Groups {
		s.slotBytes[id] = 1 << 30
		if lost := s.view.SelectSlots(group, func(node *cluster.Node) bool { return !node.Up }); lost != 0 {
			affectedCount, slotCount = affectedCount+s.view.AllocationCounts[id], slotCount+lost.Count()
		}
	}
	status := s.buildStatus()
	require.Equal(t, "failure domain host-0 is down (40 of 40 nodes), and 2 nodes elsewhere", status.Outage.Loss)
	require.Contains(t, status.Outage.Effect, fmt.Sprint(affectedCount, " of 8000 allocations"))
	require.EqualValues(t, slotCount<<30, status.Outage.WaitingBytes)
	require.Contains(t, status.Outage.Rebuild, "begins in 12 min")
	require.Less(t, len(status.Findings), 5)

	s.stopNodes(41, 240)
	status = s.buildStatus()
	require.Len(t, status.Outage.LostDomains, 6)
	require.Contains(t, status.Outage.Effect, fmt.Sprint("saves fail in ", status.UnavailableAllocations))
	require.Contains(t, status.Outage.Rebuild, "does not begin by itself")
	require.Less(t, len(status.Findings), 8)
}

func TestOutageLastsUntilARemovedDomainIsRebuilt(t *testing.T) {
	s := newStatusScenario(t, 10, 2, 100)
	removed := s.addNode("rack-lost")
	removed.State = cluster.NodeRemoved
	s.stopNodes(removed.ID, removed.ID)
	require.Nil(t, s.buildStatus().Outage)

	for _, report := range s.reports.Reports {
		report.Repair = api.RepairReport{MissingBytes: 36_000 << 20, BytesPerSecond: 10 << 20}
	}
	s.reports.Reports[1].Repair.BytesPerSecond, s.reports.Reports[2].Repair.BytesPerSecond = 0, 2<<20
	outage := s.buildStatus().Outage
	require.Contains(t, outage.Loss, "failure domain rack-lost")
	require.Equal(t, "about 5 h left, for 703 GiB at 182 MiB/s", outage.Rebuild)
}

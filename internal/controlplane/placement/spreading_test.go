package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestContentMovesOnlyTowardsFreeSpace(t *testing.T) {
	const capacityBytes = 1 << 40
	for name, test := range map[string]struct {
		placement                        history.Placement
		localFill, otherFill, dataFill   float64
		isShort, isOutgoing, isReturning bool
	}{
		"small share":              {localFill: 0.1},
		"large share":              {localFill: 0.2, isShort: true},
		"above a quarter":          {localFill: 0.3, isShort: true, isOutgoing: true},
		"filled by others":         {localFill: 0.03, otherFill: 0.9, isShort: true, isOutgoing: true},
		"tiny beside others":       {localFill: 0.001, otherFill: 0.9, isShort: true},
		"targets are as full":      {localFill: 0.9, dataFill: 0.9, isShort: true},
		"single with space":        {placement: history.PlacementSingle, localFill: 0.3, isReturning: true},
		"single in its full group": {placement: history.PlacementSingle, localFill: 0.9},
	} {
		t.Run(name, func(t *testing.T) {
			var nodes []cluster.Node
			for index := range 50 {
				nodes = append(nodes, cluster.Node{
					ID: cluster.NodeID(index + 1), FailureDomain: fmt.Sprint(index), CapacityBytes: capacityBytes, Up: true, State: cluster.NodeActive,
				})
			}
			p := NewPlanner(nodes, nil, nil, rand.New(rand.NewPCG(1, 1)))
			primary, _, err := p.PlaceAllocation()
			require.NoError(t, err)
			selected := p.SelectDataGroups(primary, nil)
			slotBytes := map[cluster.GroupID]int64{primary: int64((test.localFill + test.otherFill) * capacityBytes)}
			for _, group := range selected {
				slotBytes[group.ID] = int64(test.dataFill * capacityBytes)
			}
			p.SetUsage(&Usage{SlotBytes: slotBytes})
			plan := p.PlanRelocation(&history.PlanRequest{
				Owner: cluster.AllocationID{Group: primary}, Placement: test.placement,
				LocalBytes: int64(test.localFill * cluster.DataCount * capacityBytes), RemoteBytes: 1,
			}, selected, nil)
			require.Equal(t, []bool{test.isShort, test.isOutgoing, test.isReturning},
				[]bool{plan.IsShortOfSpace, plan.OutgoingBytes > 0, plan.ReturningBytes > 0})
		})
	}
}

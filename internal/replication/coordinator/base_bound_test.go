package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestBaseBoundSurvivesChangeOfEpoch(t *testing.T) {
	var bound baseBound
	for index, version := range []uint64{5, 9, 12} {
		group := &cluster.Group{Epoch: cluster.Epoch(index + 1)}
		for slot := range cluster.AllSlots.All() {
			bound.addReport(group, slot, cluster.Ballot{}, wire.Acknowledgements{IsValid: true, Accepted: version, Certified: version})
		}
		require.EqualValues(t, 5, bound.getVersion())
	}
}

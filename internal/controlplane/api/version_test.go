package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestBuildHeader(t *testing.T) {
	header := http.Header{}
	SetBuildHeader(header)
	build, err := ParseBuildHeader(header)
	require.NoError(t, err)
	require.Equal(t, wire.GetBuild(), build)

	for _, invalid := range []string{
		"text", `{"release":"1"}`, `{"release":"1","min_wire_version":3,"max_wire_version":2}`,
		`{"release":"\u001b[2J","min_wire_version":2,"max_wire_version":2}`,
	} {
		_, err := ParseBuildHeader(http.Header{BuildHeader: {invalid}})
		require.ErrorIs(t, err, ErrInvalidArgument, invalid)
	}
}

func TestClusterVersionIsRecordedAndNeverFalls(t *testing.T) {
	keeper, clusterMap := &RecordKeeper{isDirty: map[string]bool{}}, &cluster.Map{}
	for _, delta := range []*MapDelta{{ClusterVersion: 3}, {}, {ClusterVersion: 2, IsFull: true}} {
		delta.ForNode = &NodeDelta{}
		require.Equal(t, delta.ClusterVersion == 3, keeper.RecordDelta(delta), "only a raise is stored before the map is used")
		require.EqualValues(t, 3, keeper.record.Progress.ClusterVersion)
		clusterMap = mergeDelta(clusterMap, delta)
		require.EqualValues(t, 3, clusterMap.ClusterVersion)
	}
	require.True(t, keeper.isDirty[progressRecord])
}

package api

import (
	"maps"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestDeltaOmitsDisksOnlyIfNothingButTheirPositionsHasChanged(t *testing.T) {
	known := map[cluster.NodeID]DiskPosition{1: {Incarnation: 7, Position: 5}, 2: {Incarnation: 8, Position: 6}}
	for field := range reflect.TypeFor[DiskPosition]().Fields() {
		current, disk := maps.Clone(known), known[2]
		if value := reflect.ValueOf(&disk).Elem().FieldByIndex(field.Index); value.Kind() == reflect.Bool {
			value.SetBool(true)
		} else {
			value.SetUint(100)
		}
		current[2] = disk
		delta := &NodeDelta{Disks: current}
		delta.OmitKnownDisks(HashDisks(known))
		require.Equal(t, field.Name == "Position", delta.Disks == nil, field.Name)
		require.NoError(t, delta.restoreDisks(known))
		require.Equal(t, current, delta.Disks, field.Name)
	}
}

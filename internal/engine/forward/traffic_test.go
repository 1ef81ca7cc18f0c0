package forward

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestEachCountedRequestBeginsWithItsAllocation(t *testing.T) {
	expected := cluster.AllocationID{Group: 1, CreationEpoch: 2, Serial: 3}
	for kind := range requestWeights {
		request := wire.GetMessage(kind).NewRequest()
		reflect.ValueOf(request).Elem().FieldByName("Allocation").Set(reflect.ValueOf(expected))
		var header wire.WriteHeader
		require.NoError(t, codec.Decode(codec.Encode(request), &header))
		require.Equal(t, expected, header.Allocation, wire.GetMessage(kind).Name)
	}
}

package rpc

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallTableEqualsAMap(t *testing.T) {
	var table callTable
	expected, random := map[uint64]pendingCall{}, rand.New(rand.NewPCG(1, 2))
	for callID := uint64(1); callID < 8*maxCallSlots; callID++ {
		expected[callID] = pendingCall{startedAt: time.Duration(callID)}
		table.addCall(callID, expected[callID])
		for _, removedID := range []uint64{0, callID + 1, random.Uint64N(callID + 1)} {
			expectedCall, isExpected := expected[removedID]
			delete(expected, removedID)
			call, isFound := table.removeCall(removedID)
			require.Equal(t, isExpected, isFound)
			require.Equal(t, expectedCall, call)
		}
		require.Len(t, expected, table.count)
	}
	require.Equal(t, expected, maps.Collect(table.listCalls))
}

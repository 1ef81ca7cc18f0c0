package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkersOfAFailedEndpointSpreadOverTheOthers(t *testing.T) {
	endpoints := []endpoint{{host: "a"}, {host: "b"}, {host: "c"}, {host: "d"}}
	var successors []string
	for workerIndex := 1; workerIndex < 12; workerIndex += len(endpoints) {
		ordered := orderEndpoints(endpoints, workerIndex)
		require.ElementsMatch(t, endpoints, ordered)
		require.Equal(t, "b", ordered[0].host)
		successors = append(successors, ordered[1].host)
	}
	require.ElementsMatch(t, []string{"a", "c", "d"}, successors)
	require.Equal(t, endpoints[:1], orderEndpoints(endpoints[:1], 5))
}

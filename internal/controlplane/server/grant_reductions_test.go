package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
)

func TestEachLossOfAccessIsAReduction(t *testing.T) {
	// Each key permits more than those before it.
	keys := []api.Key{
		{},
		{Grants: []api.Grant{{Access: api.AccessRead}}},
		{Grants: []api.Grant{{Access: api.AccessWrite}}},
		{Grants: []api.Grant{{Access: api.AccessWrite}}, History: true},
	}
	for previous := range keys {
		for updated := range keys {
			require.Equal(t, updated < previous, recovery.IsAccessReduced(&keys[previous], &keys[updated]), "from %d to %d", previous, updated)
		}
	}
}

package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
)

func TestEachLossOfAccessIsAReduction(t *testing.T) {
	// Each key permits more than those before it.
	keys := []api.Key{
		{ExpiresAt: time.Unix(1, 0)},
		{ExpiresAt: time.Unix(2, 0)},
		{},
		{PrefixGrants: []api.Grant{{Prefix: "plates/reel/", Access: api.AccessRead}}},
		{PrefixGrants: []api.Grant{{Prefix: "plates/", Access: api.AccessRead}}},
		{Grants: []api.Grant{{Access: api.AccessRead}}},
		{Grants: []api.Grant{{Access: api.AccessWrite}}},
		{Grants: []api.Grant{{Access: api.AccessWrite}}, History: true},
	}
	for _, access := range []api.Access{api.AccessRead, api.AccessWrite} {
		keys = append(keys, keys[len(keys)-1])
		keys[len(keys)-1].PatternGrants = []api.PatternGrant{{Pattern: "*", Access: access}}
	}
	keys = append(keys, keys[len(keys)-1])
	keys[len(keys)-1].Roles = []api.RoleReference{{ID: "role"}}
	for previous := range keys {
		for updated := range keys {
			require.Equal(t, updated < previous, recovery.IsAccessReduced(&keys[previous], &keys[updated]), "from %d to %d", previous, updated)
		}
	}
}

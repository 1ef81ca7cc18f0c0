package recovery

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// The state and the nodes have any versions of a key, and the nodes submit them in any order.
func TestLatestVersionOfAKeyPrevails(t *testing.T) {
	const versionCount = 6
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		latest := state.NewKeyRecord(security.GenerateAccessKey(), api.KeyOptions{})
		var versions []state.KeyRecord
		for index := range versionCount {
			latest.Serial, latest.Grants = uint64(index+1), []api.Grant{{Name: fmt.Sprint(index)}}
			latest.ReductionCount += random.Uint64N(2)
			latest.IsRevoked = index == versionCount-1 && random.IntN(3) == 0
			versions = append(versions, latest)
		}
		s := state.NewState()
		s.ApplyKey(&versions[random.IntN(versionCount)])
		change := state.NewTransaction(s, nil)
		for _, index := range random.Perm(2 * versionCount) {
			if record := &versions[index/2]; index%2 == 0 {
				MergeRevocations(change, &api.Revocations{ReductionCounts: map[string]uint64{record.ID: record.ReductionCount}})
			} else {
				MergeShard(change, &state.Shard{Keys: []*state.KeyRecord{record}, Pause: state.RepairPause{Serial: record.Serial}})
			}
		}
		require.Equal(t, &latest, change.Keys.Get(latest.ID), "seed %d", seed)
		require.Equal(t, latest.Serial, change.Header.PauseSerial, "seed %d", seed)
	}
}

func TestOnlyANewKeyReplacesTheLastRevokedAdminKey(t *testing.T) {
	s, revoked, replacement := state.NewState(), security.GenerateAccessKey(), security.GenerateAccessKey()
	s.ApplyKey(new(state.NewKeyRecord(revoked, api.KeyOptions{Admin: true})))
	change := state.NewTransaction(s, nil)
	change.SupplyAdminKey(replacement)
	require.Nil(t, change.Keys.Get(replacement.ID))

	MergeRevocations(change, &api.Revocations{Keys: map[string]bool{revoked.ID: true}})
	change.SupplyAdminKey(revoked)
	require.True(t, change.Keys.Get(revoked.ID).IsRevoked)
	change.SupplyAdminKey(replacement)
	require.True(t, change.Keys.Get(replacement.ID).Admin)
}

func TestKeyWithoutASerialKeepsItsLaterGrants(t *testing.T) {
	earlier := state.NewKeyRecord(security.GenerateAccessKey(), api.KeyOptions{})
	earlier.Grants = []api.Grant{{Name: "film", Access: api.AccessRead}}
	extended, reduced, withdrawn := earlier, earlier, earlier
	extended.Grants = []api.Grant{{Name: "film", Access: api.AccessWrite}}
	reduced.ReductionCount = 1
	withdrawn.Grants, withdrawn.WithdrawnGrants, withdrawn.ReductionCount = []api.Grant{}, earlier.Grants, 1
	for _, versions := range [][2]*state.KeyRecord{{&earlier, &extended}, {&extended, &reduced}, {&withdrawn, &reduced}} {
		require.True(t, isLaterKey(versions[1], versions[0]))
		require.False(t, isLaterKey(versions[0], versions[1]))
	}
}

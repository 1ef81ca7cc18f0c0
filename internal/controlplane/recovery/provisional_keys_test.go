package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func TestProvisionalKeyWithTheIDOfAValidKeyDoesNotRevokeIt(t *testing.T) {
	for _, isRevokedEarly := range []bool{false, true} {
		supplied, valid := security.GenerateAccessKey(), state.NewKeyRecord(security.GenerateAccessKey(), api.KeyOptions{Admin: true})
		valid.Serial, valid.CreatedAt = 1, valid.CreatedAt.Add(-time.Hour)
		change := state.NewTransaction(state.NewState(), nil)
		change.SupplyAdminKey(supplied)
		change.Keys.Put(valid.ID, state.NewKeyRecord(security.AccessKey{ID: valid.ID, Secret: supplied.Secret}, api.KeyOptions{Admin: true}))
		if isRevokedEarly {
			change.RevokeKey(change.Keys.Get(valid.ID))
		}
		submission := new(api.RecordSubmission)
		submission.Progress = api.Progress{Origin: 1, Position: api.HistoryPosition{Branch: 1, Revision: 2, ChangeSerial: 2}}
		submission.Revocations.Keys = map[string]bool{supplied.ID: true}
		_, err := MergeTopology(change, security.Peer{}, submission, 1)
		require.NoError(t, err)
		MergeShard(change, &state.Shard{Keys: []*state.KeyRecord{&valid}})
		judgeProvisionalKeys(change, submission)
		require.Equal(t, &valid, change.Keys.Get(valid.ID))
	}
}

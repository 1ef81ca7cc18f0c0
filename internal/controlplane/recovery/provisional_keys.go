package recovery

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// Controllers that began empty accept the admin key of their secrets, because they cannot tell that they had a cluster.
// Each key that they create derives from that one, and is provisional until the recovery has shown whether it had been revoked.
// A provisional key has the serial at which that recovery began. No other valid key does, because that batch refuses changes.

// CheckKeyCanBeCreated refuses a creation in a restored state without nodes. Any of its admin keys may have been revoked.
func CheckKeyCanBeCreated(t *state.Transaction) error {
	if len(t.Base.Nodes) == 0 && t.Header.GetRecoverySerial() != 0 {
		return PhaseUnverified.newRefusal()
	}
	// An earlier operation of the batch may have begun a recovery.
	return UseKeys.CheckTransaction(t)
}

// listIssuedKeys omits the key of the controllers' secrets.
func listIssuedKeys(t *state.Transaction) (records []*state.KeyRecord) {
	records = slices.Collect(maps.Values(t.Keys.Pending))
	t.Base.Keys.Ascend(func(record *state.KeyRecord) bool {
		if t.Keys.Pending[record.ID] == nil {
			records = append(records, record)
		}
		return true
	})
	return slices.DeleteFunc(records, func(record *state.KeyRecord) bool { return record.ID == t.SuppliedKeyID })
}

// markProvisionalKeys follows Begin in the same transaction.
func markProvisionalKeys(t *state.Transaction) {
	for _, record := range listIssuedKeys(t) {
		t.Keys.Put(record.ID, *record)
	}
}

// isProvisional takes a record of t. A state that began empty has had no recovery before the one that marks its keys.
func isProvisional(t *state.Transaction, record *state.KeyRecord) bool {
	return len(t.Header.Restorations) > 0 && record.Serial == t.Header.Restorations[0].NextSerial
}

// judgeProvisionalKeys follows the merge of the node's shards. It ignores a node that has a map from after the mark,
// whose revocation of the supplied key can be later than the provisional keys.
func judgeProvisionalKeys(t *state.Transaction, submission *api.RecordSubmission) {
	restorations := t.Header.Restorations
	isEarlier := len(restorations) > 0 && submission.Progress.Position.ChangeSerial < restorations[0].NextSerial
	if !isEarlier || !submission.Revocations.Keys[t.SuppliedKeyID] {
		return
	}
	for _, record := range listIssuedKeys(t) {
		if isProvisional(t, record) && !record.IsRevoked {
			t.RevokeKey(record)
		}
	}
}

// displacesProvisionalKey reports whether a node's record is another key than the provisional one with its ID.
// A client chooses the ID, so the holder of a revoked key could otherwise have any valid one revoked.
func displacesProvisionalKey(t *state.Transaction, record *state.KeyRecord) bool {
	stored := t.Keys.Get(record.ID)
	return stored != nil && isProvisional(t, stored) && !stored.CreatedAt.Equal(record.CreatedAt)
}

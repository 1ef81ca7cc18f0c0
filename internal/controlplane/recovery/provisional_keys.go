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
// An image from before the first node accepts all its admin keys. Its keys are provisional too, unless a node has them.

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

// markProvisionalKeys follows Begin in the same transaction. isImage means that the state has the origin of the nodes.
func markProvisionalKeys(t *state.Transaction, isImage bool) {
	t.Header.KeyMark = state.KeyMark{Serial: t.GetChangeSerial()}
	for key := range t.Base.ScanKeyRecords("") {
		if isImage && key.Admin {
			t.Header.KeyMark.AdminKeyIDs = append(t.Header.KeyMark.AdminKeyIDs, key.ID)
		}
	}
	for _, record := range listIssuedKeys(t) {
		t.Keys.Put(record.ID, *record)
	}
}

// isProvisional takes a record of t.
func isProvisional(t *state.Transaction, record *state.KeyRecord) bool {
	return record.Serial != 0 && record.Serial == t.Header.KeyMark.Serial
}

// judgeProvisionalKeys follows the merge of the node's shards. It ignores a node that has a map from after the mark,
// whose revocation of an admin key can be later than the provisional keys.
func judgeProvisionalKeys(t *state.Transaction, submission *api.RecordSubmission) {
	mark, isRevoked := t.Header.KeyMark, func(id string) bool { return submission.Revocations.Keys[id] }
	isEarlier := submission.Progress.Position.ChangeSerial < mark.Serial
	if !isEarlier || (!isRevoked(t.SuppliedKeyID) && !slices.ContainsFunc(mark.AdminKeyIDs, isRevoked)) {
		return
	}
	for _, record := range listIssuedKeys(t) {
		if isProvisional(t, record) && !record.IsRevoked {
			t.RevokeKey(record)
		}
	}
}

// displacesProvisionalKey reports whether a node's record is another key than the provisional one with its ID, or predates the image.
// A client chooses the ID, so the holder of a revoked key could otherwise have any valid one revoked.
func displacesProvisionalKey(t *state.Transaction, record *state.KeyRecord) bool {
	stored := t.Keys.Get(record.ID)
	if stored == nil || !isProvisional(t, stored) {
		return false
	}
	isInImage := len(t.Header.KeyMark.AdminKeyIDs) > 0 && record.Serial < stored.Serial && !stored.IsRevoked
	return isInImage || !stored.CreatedAt.Equal(record.CreatedAt)
}

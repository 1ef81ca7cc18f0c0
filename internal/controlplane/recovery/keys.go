package recovery

import (
	"cmp"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// MergeShard takes the records of a node's shard that are later than the state's. A recovery raises the serials, so a change
// after it prevails over every lost one. It reports false if the transaction is full, and must then be repeated.
func MergeShard(t *state.Transaction, shard *state.Shard) (isMerged bool) {
	for _, record := range shard.Keys {
		if !isLaterKey(record, t.Keys.Get(record.ID)) && !displacesProvisionalKey(t, record) {
			continue
		}
		if t.ByteCount >= state.MaxBatchBytes {
			return false
		}
		t.Keys.PutUnchanged(record.ID, *record)
	}
	stored := t.Header.GetRepairPause()
	if shard.Pause != (state.RepairPause{}) && shard.Pause != stored && shard.Pause.Serial >= stored.Serial {
		t.PutRepairPause(shard.Pause)
	}
	return true
}

// isLaterKey never restores access that stored, which may be nil, has lost.
func isLaterKey(record, stored *state.KeyRecord) bool {
	switch {
	case stored == nil:
		return true
	case stored.IsRevoked:
		// The log shows the names of revoked keys, and mergeRevokedKey knows none.
		return record.IsRevoked && stored.Name == "" && record.Name != ""
	case record.IsRevoked:
		return true
	case record.Serial == 0 && stored.Serial == 0 && record.ReductionCount == stored.ReductionCount:
		// Format 2 has no serials, and a node's record may be from an earlier backup. Between two reductions, access only grows.
		if IsAccessReduced(&stored.Key, &record.Key) && !IsAccessReduced(&record.Key, &stored.Key) {
			return false
		}
	}
	isNoEarlier := record.Serial >= stored.Serial && record.ReductionCount >= stored.ReductionCount
	return isNoEarlier && state.EncodeRecord(record) != state.EncodeRecord(stored)
}

func mergeRevokedKey(t *state.Transaction, id string) {
	if stored := cmp.Or(t.Keys.Get(id), &state.KeyRecord{Key: api.Key{ID: id}}); !stored.IsRevoked && isRecordID(id) {
		t.RevokeKey(stored)
	}
}

func isRecordID(id string) bool { return security.IsAccessKeyID(id) || security.IsRoleID(id) }

// CheckKeyCanBeDenied precedes the answer that a key or role is unknown or revoked. A lost change may have created one that has no record.
func CheckKeyCanBeDenied(s *state.State, id string) error {
	if s.GetKeyRecord(id) != nil || !isRecordID(id) {
		return nil
	}
	return DenyKey.CheckState(s)
}

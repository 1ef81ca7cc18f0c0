package state

import (
	"iter"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// IsRole also holds for a deleted role.
func (r *KeyRecord) IsRole() bool { return security.HasRolePrefix(r.ID) }

// IsPermanentAdmin reports whether the record is an admin key that depends on neither a role nor the time. A cluster always keeps one.
func (r *KeyRecord) IsPermanentAdmin() bool {
	return r.Admin && !r.IsRevoked && !r.IsRole() && r.ExpiresAt.IsZero()
}

// GetKeyRecord also returns a role, and a revoked key.
func (s *State) GetKeyRecord(id string) *KeyRecord {
	record, _ := s.Keys.Get(newKeyPivot(id))
	return record
}

// GetKey returns the stored key, or nil if it is unknown or revoked.
func (s *State) GetKey(id string) *api.Key {
	if record := s.GetKeyRecord(id); record != nil && !record.IsRevoked && !record.IsRole() {
		return &record.Key
	}
	return nil
}

// GetEffectiveKey is GetKey with the rights of the key's roles. The result may have expired.
func (s *State) GetEffectiveKey(id string) *api.Key {
	return api.AddRoles(s.GetKey(id), func(roleID string) *api.Key {
		if role := s.Roles[roleID]; role != nil {
			return &role.Key
		}
		return api.MakeDeletedRole(roleID)
	})
}

// ScanKeyRecords iterates over the keys and roles that are not revoked, and whose ID is above after.
func (s *State) ScanKeyRecords(after string) iter.Seq[*KeyRecord] {
	return func(yield func(*KeyRecord) bool) {
		s.Keys.AscendGreaterOrEqual(newKeyPivot(after), func(record *KeyRecord) bool {
			return record.IsRevoked || record.ID == after || yield(record)
		})
	}
}

// ApplyKey applies the record of an access key or role.
func (s *State) ApplyKey(record *KeyRecord) {
	previous, isReplaced := s.Keys.ReplaceOrInsert(record)
	previousDigest := s.Shards.TotalDigest
	s.Shards.applyKey(previous, record)
	if delete(s.Roles, record.ID); record.IsRole() && !record.IsRevoked {
		s.Roles[record.ID] = record
	}
	// A new key invalidates nothing, because its absence is not cached. That of a role is. Nodes record each revocation.
	// The encryption of a secret leaves the digest as it was.
	if (isReplaced || record.IsRevoked || record.IsRole()) && s.Shards.TotalDigest != previousDigest {
		s.Changes.append(Change{revision: s.Revision, KeyID: record.ID})
	}
}

// FindRoles returns the roles with this name or ID. Only a recovery can leave two with one name.
func (t *Transaction) FindRoles(name string) (roles []*KeyRecord) {
	for record := range t.Keys.Scan(t.Base.Roles) {
		if record.IsRole() && !record.IsRevoked && (record.Name == name || record.ID == name) {
			roles = append(roles, record)
		}
	}
	return roles
}

// RewriteKey stores the record again without a change, so that its secret takes the present form.
func (t *Transaction) RewriteKey(id string) {
	if t.Keys.Pending[id] == nil {
		t.addWrite(KeyTable+"/"+id, EncodeRecord(t.Base.GetKeyRecord(id)))
	}
}

// NewKeyRecord returns a key without grants.
func NewKeyRecord(accessKey security.AccessKey, options api.KeyOptions) KeyRecord {
	return KeyRecord{Key: api.Key{
		ID: accessKey.ID, Secret: accessKey.Secret, PublicKey: accessKey.DerivePublicKey(),
		Name: options.Name, Admin: options.Admin, History: options.History, Grants: []api.Grant{}, CreatedAt: GetTimestamp(),
	}}
}

// RevokeKey drops the secret and the rights of stored.
func (t *Transaction) RevokeKey(stored *KeyRecord) {
	t.Keys.Put(stored.ID, KeyRecord{
		Key: api.Key{ID: stored.ID, Name: stored.Name, CreatedAt: stored.CreatedAt}, IsRevoked: true, ShardNumber: stored.ShardNumber,
	})
}

// HasOtherAdmin reports whether a permanent admin key other than id exists.
func (t *Transaction) HasOtherAdmin(id string) bool {
	for record := range t.Base.ScanKeyRecords("") {
		if record.Admin && record.ID != id && t.Keys.Get(record.ID).IsPermanentAdmin() {
			return true
		}
	}
	return false
}

// SupplyAdminKey stores the admin key of the controllers' secrets if the state has no valid admin key, and has never known this one.
// The record has no serial, so that the nodes' copy replaces it.
func (t *Transaction) SupplyAdminKey(key security.AccessKey) {
	t.SuppliedKeyID = key.ID
	if t.Keys.Get(key.ID) == nil && !t.HasOtherAdmin(key.ID) {
		t.Keys.PutUnchanged(key.ID, NewKeyRecord(key, api.KeyOptions{Name: "admin", Admin: true}))
	}
}

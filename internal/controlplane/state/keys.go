package state

import (
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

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

// HasOtherAdmin reports whether an admin key other than id is valid.
func (t *Transaction) HasOtherAdmin(id string) bool {
	for key := range t.Base.ScanKeys("") {
		if key.Admin && key.ID != id && !t.Keys.Get(key.ID).IsRevoked {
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

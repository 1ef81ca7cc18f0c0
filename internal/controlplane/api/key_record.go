package api

import (
	"iter"
	"log/slog"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
)

// MaxRoleCount bounds the roles of a key.
const MaxRoleCount = 64

// RoleReference names a role of a key. It is bound to the ID, so it does not extend to a later role of the same name.
type RoleReference struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

// Key is the controllers' record of an access key. A published Key is immutable.
// A role has the same record without a secret, so that it is stored, cached, invalidated and recovered by the same code.
type Key struct {
	ID string `json:"access_key"`
	// Secret is set only in the result of CreateKey, and for gateways.
	Secret    security.Secret `json:"secret_key,omitempty"`
	PublicKey []byte          `json:"public_key"`
	// Name is a label, and need not be unique.
	Name string `json:"name"`
	// Admin permits everything on every allocation, and administration of the cluster.
	Admin bool `json:"admin"`
	// History lets the grants reach every retained version.
	History bool `json:"history,omitempty"`
	// Grants is sorted by allocation ID.
	Grants []Grant `json:"grants"`
	// PrefixGrants work only through S3. They are sorted by allocation ID and prefix.
	PrefixGrants  []Grant         `json:"prefix_grants,omitempty"`
	PatternGrants []PatternGrant  `json:"pattern_grants,omitempty"`
	Roles         []RoleReference `json:"roles,omitempty"`
	CreatedAt     time.Time       `json:"created_at"`
	// ExpiresAt is zero for a key that does not expire. Each process compares it with its own clock.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// ReductionCount is the number of changes by which the key has lost access.
	ReductionCount uint64 `json:"reduction_count,omitempty"`
	// MayLackGrants is set only in the answer to a lookup, while the controllers have heard too few nodes to know every grant.
	MayLackGrants bool `json:"may_lack_grants,omitempty"`

	// roleRecords is set only by AddRoles.
	roleRecords []*Key
}

// LogValue implements slog.LogValuer. Without it, slog's JSON handler would encode the secret.
func (k Key) LogValue() slog.Value {
	type keyFields Key
	k.Secret = security.RedactSecret(k.Secret)
	return slog.AnyValue(keyFields(k))
}

// IsExpired reports whether ExpiresAt has passed. It reads the clock only for a key that expires.
func (k *Key) IsExpired() bool { return !k.ExpiresAt.IsZero() && time.Until(k.ExpiresAt) <= 0 }

// AddRoles returns the effective key, which also has the rights that the key's roles give now. So it is valid for one request.
// The result is nil if k is, or if findRole returns nil.
func AddRoles(k *Key, findRole func(id string) *Key) *Key {
	if k == nil || len(k.Roles) == 0 {
		return k
	}
	effective := *k
	effective.roleRecords = make([]*Key, 0, len(k.Roles))
	for _, reference := range k.Roles {
		role := findRole(reference.ID)
		if role == nil {
			return nil
		}
		effective.MayLackGrants = effective.MayLackGrants || role.MayLackGrants
		if !role.IsExpired() {
			effective.Admin, effective.roleRecords = effective.Admin || role.Admin, append(effective.roleRecords, role)
		}
	}
	return &effective
}

// ScanRecords iterates over an effective key and its roles.
func ScanRecords(k *Key) iter.Seq[*Key] {
	return func(yield func(*Key) bool) {
		if yield(k) {
			slices.Values(k.roleRecords)(yield)
		}
	}
}

// HasRecord reports whether isMatch holds for an effective key or for one of its roles.
func HasRecord(k *Key, isMatch func(*Key) bool) bool {
	return isMatch(k) || slices.ContainsFunc(k.roleRecords, isMatch)
}

// DependsOnRecord reports whether id is that of the key or of one of its roles.
func DependsOnRecord(k *Key, id string) bool {
	return id == k.ID || slices.ContainsFunc(k.Roles, func(role RoleReference) bool { return role.ID == id })
}

// IsKeyHolder reports whether peer proved possession of the key's secret.
func IsKeyHolder(k *Key, peer security.Peer) bool {
	return peer.Role == security.RoleAccessKey && peer.Name == k.ID && string(peer.PublicKey[:]) == string(k.PublicKey)
}

// ExpiredKeyError is the ErrNotFound for a key whose ExpiresAt has passed.
type ExpiredKeyError struct{ Key *Key }

func (e *ExpiredKeyError) Error() string {
	return "access key " + e.Key.ID + " expired at " + e.Key.ExpiresAt.UTC().Format(time.RFC3339)
}

func (e *ExpiredKeyError) Unwrap() error { return ErrNotFound }

// KeyOptions describes a new key or role.
type KeyOptions struct {
	Name  string `json:"name"`
	Admin bool   `json:"admin"`
	// History lets the grants reach the versions from before they were given.
	History bool `json:"history,omitempty"`
	// Grants maps targets to access levels. A target is "NAME" or "NAME/PREFIX/", where NAME is an existing allocation or a pattern.
	Grants map[string]Access `json:"grants"`
	// Roles has the names of existing roles. A role has none.
	Roles []string `json:"roles,omitempty"`
	// ExpiresAt, unless it is zero, is the future time from which the key or role permits nothing.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

package api

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Package client exports Key, so what users should not call is a function here, and no method.

// Access is a level of permission on an allocation.
type Access string

// The access levels. AccessWrite includes AccessRead.
const (
	// AccessNone removes a grant in Client.UpdateKey.
	AccessNone  Access = "none"
	AccessRead  Access = "read"
	AccessWrite Access = "write"
)

// Grant permits access to one allocation, or to the paths with one prefix in it.
// It is bound to the ID, so it does not extend to a later allocation of the same name.
type Grant struct {
	Name       string               `json:"name"`
	Allocation cluster.AllocationID `json:"allocation"`
	// Prefix is empty in Key.Grants, and ends with "/" in Key.PrefixGrants.
	Prefix string `json:"prefix,omitempty"`
	Access Access `json:"access"`
	// OldestVersion was current when the grant was given. Earlier versions need Key.History.
	OldestVersion uint64 `json:"oldest_version,omitempty"`
}

// CompareGrants orders grants by allocation ID, and then by prefix.
func CompareGrants(a, b Grant) int {
	return cmp.Or(a.Allocation.Compare(b.Allocation), strings.Compare(a.Prefix, b.Prefix))
}

// SplitGrantTarget splits "ALLOCATION" or "ALLOCATION/PREFIX".
func SplitGrantTarget(target string) (name, prefix string) {
	name, prefix, _ = strings.Cut(target, "/")
	return name, prefix
}

// FormatGrant returns "TARGET:ACCESS".
func FormatGrant(grant Grant) string {
	if grant.Prefix == "" {
		return grant.Name + ":" + string(grant.Access)
	}
	return grant.Name + "/" + grant.Prefix + ":" + string(grant.Access)
}

func (g *Grant) includesAccess(access Access) bool {
	return g.Access == AccessWrite || access == AccessRead
}

// coversPath excludes a path with a ".." component after the prefix. The AWS CLI and s5cmd resolve that in a download,
// so the file would replace one outside the prefix in the copy of another user. On Windows, a backslash separates components too.
func (g *Grant) coversPath(path string) bool {
	remainder, hasPrefix := strings.CutPrefix(path, g.Prefix)
	isSeparator := func(character rune) bool { return character == '/' || character == '\\' }
	return hasPrefix && !slices.Contains(strings.FieldsFunc(remainder, isSeparator), "..")
}

// RoleReference names a role of a key. It is bound to the ID, so it does not extend to a later role of the same name.
type RoleReference struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

// Key is the principal of every request: an access key. A published Key is immutable.
// In an effective key, which is what Client.GetKey returns, Admin and the grants include those of the roles.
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
	PrefixGrants []Grant         `json:"prefix_grants,omitempty"`
	Roles        []RoleReference `json:"roles,omitempty"`
	CreatedAt    time.Time       `json:"created_at"`
	// ExpiresAt is zero for a key that does not expire. Each process compares it with its own clock.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// ReductionCount is the number of changes by which the key has lost access.
	ReductionCount uint64 `json:"reduction_count,omitempty"`
	// Dependencies maps the ID of each other record from which an effective key derives to the ReductionCount of that record.
	Dependencies map[string]uint64 `json:"dependencies,omitempty"`
	// StaleAt is the first expiry of a role of an effective key. From then on, the key must be fetched again.
	StaleAt time.Time `json:"stale_at,omitzero"`
}

// LogValue implements slog.LogValuer. Without it, slog's JSON handler would encode the secret.
func (k Key) LogValue() slog.Value {
	type keyFields Key
	k.Secret = security.RedactSecret(k.Secret)
	return slog.AnyValue(keyFields(k))
}

// hasPassed reads the clock only for a deadline that is set.
func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// IsExpired reports whether ExpiresAt has passed.
func (k *Key) IsExpired() bool { return hasPassed(k.ExpiresAt) }

func (k *Key) isValid() bool { return !hasPassed(k.ExpiresAt) && !hasPassed(k.StaleAt) }

// ExpiredKeyError is the ErrNotFound for a key whose ExpiresAt has passed.
type ExpiredKeyError struct{ Key *Key }

func (e *ExpiredKeyError) Error() string {
	return DescribeKey(e.Key) + " expired at " + e.Key.ExpiresAt.UTC().Format(time.RFC3339)
}

func (e *ExpiredKeyError) Unwrap() error { return ErrNotFound }

// DescribeKey names the key in an error message.
func DescribeKey(k *Key) string { return "access key " + k.ID }

// HasGrantOnName reports whether one of the key's grants has this name. That grant may be on a deleted allocation.
func HasGrantOnName(k *Key, name string) bool {
	hasName := func(grant Grant) bool { return grant.Name == name }
	return slices.ContainsFunc(k.Grants, hasName) || slices.ContainsFunc(k.PrefixGrants, hasName)
}

// Allows reports whether the key now has at least this access to the whole allocation.
func (k *Key) Allows(allocation cluster.AllocationID, access Access) bool {
	return Permission{Allocation: allocation, Access: access}.IsHeldBy(k)
}

// Scope is the part of an allocation that a request uses. The zero value is the whole allocation.
type Scope struct {
	// Path is that of one file, or the prefix of a listing.
	Path string
	// IsAnyPath accepts a grant on any prefix. It is for a request that uses no path, or that checks each one by itself.
	IsAnyPath bool
}

// Permission is what a request needs.
type Permission struct {
	Allocation cluster.AllocationID
	Access     Access
	Scope      Scope
}

// IsHeldBy reports whether the key has the permission now.
func (p Permission) IsHeldBy(k *Key) bool { return k.isValid() && p.IsGrantedTo(k) }

// IsGrantedTo is IsHeldBy without the key's expiry.
func (p Permission) IsGrantedTo(k *Key) bool {
	if k.Admin {
		return true
	}
	if grant := k.findGrant(p.Allocation); grant != nil && grant.includesAccess(p.Access) {
		return true
	}
	start, _ := searchGrants(k.PrefixGrants, p.Allocation)
	for _, grant := range k.PrefixGrants[start:] {
		if grant.Allocation != p.Allocation {
			break
		}
		if grant.includesAccess(p.Access) && (p.Scope.IsAnyPath || grant.coversPath(p.Scope.Path)) {
			return true
		}
	}
	return false
}

// noRights reaches no version. The value leaves room for the version after it.
var noRights = history.Rights{IsUser: true, OldestVersion: math.MaxInt64}

// GetKeyRights returns the limits of the key's grant on the allocation.
// Like IsKeyHolder, it is no method, because package client exports Key.
func GetKeyRights(k *Key, allocation cluster.AllocationID) history.Rights {
	if k.Admin {
		return history.Rights{}
	}
	switch grant := k.findGrant(allocation); {
	case grant == nil:
		return noRights
	case k.History && !IsDataName(grant.Name):
		return history.Rights{IsUser: true, Author: k.ID}
	default:
		return history.Rights{IsUser: true, OldestVersion: grant.OldestVersion, Author: k.ID}
	}
}

func searchGrants(grants []Grant, allocation cluster.AllocationID) (firstIndex int, isFound bool) {
	return slices.BinarySearchFunc(grants, allocation, func(grant Grant, id cluster.AllocationID) int { return grant.Allocation.Compare(id) })
}

func (k *Key) findGrant(allocation cluster.AllocationID) *Grant {
	index, isFound := searchGrants(k.Grants, allocation)
	if !isFound {
		return nil
	}
	return &k.Grants[index]
}

// IsKeyHolder reports whether peer proved possession of the key's secret.
func IsKeyHolder(k *Key, peer security.Peer) bool {
	return peer.Role == security.RoleAccessKey && peer.Name == k.ID && string(peer.PublicKey[:]) == string(k.PublicKey)
}

// KeyOptions describes a new key or role.
type KeyOptions struct {
	Name  string `json:"name"`
	Admin bool   `json:"admin"`
	// History lets the grants reach the versions from before they were given.
	History bool `json:"history,omitempty"`
	// Grants maps targets to access levels. A target is the name of an existing allocation, or "ALLOCATION/PREFIX/".
	Grants map[string]Access `json:"grants"`
	// Roles has the names of existing roles. A role has none.
	Roles []string `json:"roles,omitempty"`
	// ExpiresAt, unless it is zero, is the future time from which the key or role permits nothing.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

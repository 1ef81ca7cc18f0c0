// Package api is the controllers' API: its types, and a client that caches
// the cluster map, the catalog and the access keys.
package api

import (
	"cmp"
	"log/slog"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Limits of the API.
const (
	MaxPageSize   = 10000
	MaxGrantCount = 10000
)

// AuditMessage is the message of each line of the audit log. Operators filter by it, so it never changes.
const AuditMessage = "administrative action"

var allocationNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// ValidateAllocationName returns ErrInvalidArgument for a name that the catalog
// refuses. Every S3 bucket name is valid.
func ValidateAllocationName(name string) error {
	if !allocationNamePattern.MatchString(name) {
		return NewError(ErrInvalidArgument,
			"allocation name %.80q must have 1 to 63 lowercase letters, digits, '.', '_' or '-', and start with a letter or digit", name)
	}
	return nil
}

// Allocation is an entry of the catalog.
type Allocation struct {
	Name      string               `json:"name"`
	ID        cluster.AllocationID `json:"id"`
	CreatedAt time.Time            `json:"created_at"`
	// PredecessorSerial is the serial of the deleted allocation that last had the name, or 0. It orders the two without a clock.
	PredecessorSerial uint64 `json:"predecessor_serial,omitempty"`
}

// Access is a level of permission on an allocation.
type Access string

// The access levels. AccessWrite includes AccessRead.
const (
	// AccessNone removes a grant in Client.UpdateKey.
	AccessNone  Access = "none"
	AccessRead  Access = "read"
	AccessWrite Access = "write"
)

// Grant permits access to one allocation. It is bound to the ID, so it does not
// extend to a later allocation of the same name.
type Grant struct {
	Name       string               `json:"name"`
	Allocation cluster.AllocationID `json:"allocation"`
	Access     Access               `json:"access"`
	// OldestVersion was current when the grant was given. Earlier versions need Key.History.
	OldestVersion uint64 `json:"oldest_version,omitempty"`
}

// Key is the controllers' record of an access key. A published Key is immutable.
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
	Grants    []Grant   `json:"grants"`
	CreatedAt time.Time `json:"created_at"`
	// ReductionCount is the number of changes by which the key has lost access.
	ReductionCount uint64 `json:"reduction_count,omitempty"`
	// MayLackGrants is set only in the answer to a lookup, while the controllers have heard too few nodes to know every grant.
	MayLackGrants bool `json:"may_lack_grants,omitempty"`
}

// LogValue implements slog.LogValuer. Without it, slog's JSON handler would encode the secret.
func (k Key) LogValue() slog.Value {
	type keyFields Key
	k.Secret = security.RedactSecret(k.Secret)
	return slog.AnyValue(keyFields(k))
}

// HasGrantOnName reports whether one of the key's grants has this name. That grant may be on a deleted allocation.
func HasGrantOnName(k *Key, name string) bool {
	return slices.ContainsFunc(k.Grants, func(grant Grant) bool { return grant.Name == name })
}

// Allows reports whether the key has at least this access to the allocation.
func (k *Key) Allows(allocation cluster.AllocationID, access Access) bool {
	if k.Admin {
		return true
	}
	grant := k.findGrant(allocation)
	return grant != nil && (grant.Access == AccessWrite || access == AccessRead)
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
		return history.Rights{IsUser: true, OldestVersion: grant.OldestVersion, MayLackHistory: k.MayLackGrants, Author: k.ID}
	}
}

func (k *Key) findGrant(allocation cluster.AllocationID) *Grant {
	index, isFound := slices.BinarySearchFunc(k.Grants, allocation, func(grant Grant, id cluster.AllocationID) int {
		return grant.Allocation.Compare(id)
	})
	if !isFound {
		return nil
	}
	return &k.Grants[index]
}

// IsKeyHolder reports whether peer proved possession of the key's secret.
func IsKeyHolder(k *Key, peer security.Peer) bool {
	return peer.Role == security.RoleAccessKey && peer.Name == k.ID && string(peer.PublicKey[:]) == string(k.PublicKey)
}

// KeyOptions describes a new key.
type KeyOptions struct {
	Name  string `json:"name"`
	Admin bool   `json:"admin"`
	// History lets the grants reach the versions from before they were given.
	History bool `json:"history,omitempty"`
	// Grants maps the names of existing allocations to access levels.
	Grants map[string]Access `json:"grants"`
}

// AllocationQuery selects a page of the catalog, in order of name.
type AllocationQuery struct {
	Prefix string `json:"prefix,omitempty"`
	// After excludes names up to and including itself.
	After string `json:"after,omitempty"`
	// Limit defaults to, and is at most, MaxPageSize.
	Limit int `json:"limit,omitempty"`
	// Group, if not 0, selects one group's allocations. A node must set it to one of its groups.
	Group cluster.GroupID `json:"group,omitempty"`
	// VisibleTo, if set, selects the allocations that this access key may read.
	// It is for gateways: a key without admin rights always sees only its own.
	VisibleTo string `json:"visible_to,omitempty"`
}

// KeyQuery selects a page of keys, in order of ID.
type KeyQuery struct {
	After string `json:"after,omitempty"`
	// Limit defaults to, and is at most, MaxPageSize.
	Limit int `json:"limit,omitempty"`
}

// Page is a part of a listing.
type Page[Item any] struct {
	Items []Item `json:"items"`
	// Next is the After of the following page, and empty on the last page.
	Next string `json:"next,omitempty"`
}

// GetPageSize returns the effective value of a query's Limit.
func GetPageSize(limit int) int { return min(cmp.Or(max(limit, 0), MaxPageSize), MaxPageSize) }

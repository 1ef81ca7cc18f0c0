// Package api is the controllers' API: its types, and a client that caches
// the cluster map, the catalog and the access keys.
package api

import (
	"cmp"
	"regexp"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// MaxPageSize bounds a page of a listing.
const MaxPageSize = 10000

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
	// Name, if set, selects those with this name. A controller of release 0.2.0 ignores it.
	Name  string `json:"name,omitempty"`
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

package api

import (
	"math"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Scope is the part of an allocation that a request uses. The zero value is the whole allocation.
type Scope struct {
	// Path is that of one file, or the prefix of a listing.
	Path string
	// IsAnyPath accepts a grant on any prefix. It is for a request that uses no path, or that checks each one by itself.
	IsAnyPath bool
}

func (s Scope) isWithin(prefix string) bool {
	return prefix == "" || s.IsAnyPath || coversPath(prefix, s.Path)
}

// Permission is what a request needs.
type Permission struct {
	Allocation cluster.AllocationID
	// Name is the allocation's name. No pattern matches while it is empty.
	Name   string
	Access Access
	Scope  Scope
	// Owner is zero unless Allocation is a data allocation. Name is then that of Owner.
	Owner cluster.AllocationID
}

// IsHeldBy reports whether an effective key has the permission now.
func (p Permission) IsHeldBy(k *Key) bool { return !k.IsExpired() && p.IsGrantedTo(k) }

// IsGrantedTo is IsHeldBy without the key's expiry.
func (p Permission) IsGrantedTo(k *Key) bool {
	if k.Admin {
		return true
	}
	_, isGranted := p.findOldestVersion(k)
	return isGranted
}

// Allows reports whether the key now has at least this access to the whole allocation, other than by a pattern.
func (k *Key) Allows(allocation cluster.AllocationID, access Access) bool {
	return Permission{Allocation: allocation, Access: access}.IsHeldBy(k)
}

// notGranted is above every version, and leaves room for the version after it.
const notGranted = math.MaxInt64

var noRights = history.Rights{IsUser: true, OldestVersion: notGranted}

// GetRights returns the limits under which an effective key has the permission.
func (p Permission) GetRights(k *Key) history.Rights {
	if k.Admin {
		return history.Rights{}
	}
	oldestVersion, isGranted := p.findOldestVersion(k)
	if !isGranted {
		return noRights
	}
	mayLackHistory := k.MayLackGrants && (oldestVersion > 0 || !k.History)
	return history.Rights{IsUser: true, OldestVersion: oldestVersion, MayLackHistory: mayLackHistory, Author: k.ID}
}

// findOldestVersion returns the lowest version that a grant of k or of its roles reaches.
func (p *Permission) findOldestVersion(k *Key) (oldestVersion uint64, isGranted bool) {
	oldestVersion = p.searchRecord(k, k.History)
	for _, role := range k.roleRecords {
		oldestVersion = min(oldestVersion, p.searchRecord(role, k.History || role.History))
	}
	return oldestVersion, oldestVersion != notGranted
}

// searchRecord returns notGranted if no grant of record permits p. A prefix grant has no use for a version, because S3 reads none.
func (p *Permission) searchRecord(record *Key, hasHistory bool) uint64 {
	oldestVersion := uint64(notGranted)
	if index, isFound := searchGrants(record.Grants, p.Allocation); isFound && IncludesAccess(record.Grants[index].Access, p.Access) {
		if oldestVersion = record.Grants[index].OldestVersion; hasHistory && !IsDataName(record.Grants[index].Name) {
			return 0
		}
	}
	for index := range record.PatternGrants {
		oldestVersion = min(oldestVersion, p.matchPattern(&record.PatternGrants[index], hasHistory))
	}
	start, _ := searchGrants(record.PrefixGrants, p.Allocation)
	for _, grant := range record.PrefixGrants[start:] {
		if grant.Allocation != p.Allocation {
			break
		}
		if IncludesAccess(grant.Access, p.Access) && p.Scope.isWithin(grant.Prefix) {
			return min(oldestVersion, notGranted-1)
		}
	}
	return oldestVersion
}

// DataOldestVersion is that of every grant on a data allocation. Any positive value hides its whole history.
const DataOldestVersion = 1

func (p *Permission) matchPattern(grant *PatternGrant, hasHistory bool) (oldestVersion uint64) {
	entry, isData := Allocation{Name: p.Name, ID: p.Allocation}, p.Owner != cluster.AllocationID{}
	if isData {
		entry.ID = p.Owner
	}
	if !IncludesAccess(grant.Access, p.Access) || !p.Scope.isWithin(grant.Prefix) || !MatchesPattern(grant.Pattern, &entry) {
		return notGranted
	}
	oldestVersion, isListed := grant.OldestVersions[entry.ID.Serial]
	switch isWholeHistory := hasHistory || entry.ID.Serial > grant.LastSerial; {
	case grant.Prefix != "":
		return notGranted - 1
	case !isWholeHistory && !isListed:
		// An adoption has given the allocation its name since, so its version at the time of the grant is unknown.
		return notGranted
	case isData:
		return DataOldestVersion
	case isWholeHistory:
		return 0
	default:
		return oldestVersion
	}
}

// HasGrantOnName reports whether a grant of an effective key has or matches this name. The allocation may not exist.
// Grants on prefixes count only with scope.IsAnyPath.
func HasGrantOnName(k *Key, name string, scope Scope) bool {
	hasName := func(grant Grant) bool { return grant.Name == name && scope.isWithin(grant.Prefix) }
	matchesName := func(grant PatternGrant) bool {
		return scope.isWithin(grant.Prefix) && MatchesPattern(grant.Pattern, &Allocation{Name: name})
	}
	return HasRecord(k, func(record *Key) bool {
		return slices.ContainsFunc(record.Grants, hasName) || slices.ContainsFunc(record.PrefixGrants, hasName) ||
			slices.ContainsFunc(record.PatternGrants, matchesName)
	})
}

// HasPatterns reports whether the permissions of an effective key can depend on an allocation's name.
func HasPatterns(k *Key) bool {
	return !k.Admin && HasRecord(k, func(record *Key) bool { return len(record.PatternGrants) > 0 })
}

package api

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// Package client exports the types of this file, so what users should not call is a function, and no method.

// Limits of one key or role.
const (
	// MaxGrantCount bounds the grants, and separately the PatternGrant.OldestVersions of all patterns.
	MaxGrantCount   = 10000
	MaxPatternCount = 64
)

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

// PatternGrant is a Grant on each allocation whose name matches Pattern, also on later ones.
type PatternGrant struct {
	// Pattern is an allocation name in which each "*" stands for any characters.
	Pattern string `json:"pattern"`
	Prefix  string `json:"prefix,omitempty"`
	Access  Access `json:"access"`
	// LastSerial is the highest allocation serial at the time of the grant. Later allocations are granted from their first version.
	LastSerial uint64 `json:"last_serial,omitempty"`
	// OldestVersions maps the serial of each earlier match to its Grant.OldestVersion. A grant with a Prefix has none.
	OldestVersions map[uint64]uint64 `json:"oldest_versions,omitempty"`
	// NeedsHistory means that the matches were too many for OldestVersions.
	NeedsHistory bool `json:"needs_history,omitempty"`
}

// CompareGrants orders grants by allocation ID, and then by prefix.
func CompareGrants(a, b Grant) int {
	return cmp.Or(a.Allocation.Compare(b.Allocation), strings.Compare(a.Prefix, b.Prefix))
}

// SplitGrantTarget splits "NAME" or "NAME/PREFIX". The name may be a pattern.
func SplitGrantTarget(target string) (name, prefix string) {
	name, prefix, _ = strings.Cut(target, "/")
	return name, prefix
}

// FormatGrantTarget reverses SplitGrantTarget.
func FormatGrantTarget(name, prefix string) string {
	if prefix == "" {
		return name
	}
	return name + "/" + prefix
}

// FormatGrants returns "TARGET:ACCESS" for each of the key's own grants, and "role=NAME" for each role.
func FormatGrants(k *Key) (descriptions []string) {
	for _, grant := range slices.Concat(k.Grants, k.PrefixGrants) {
		descriptions = append(descriptions, FormatGrantTarget(grant.Name, grant.Prefix)+":"+string(grant.Access))
	}
	for _, grant := range k.PatternGrants {
		descriptions = append(descriptions, FormatGrantTarget(grant.Pattern, grant.Prefix)+":"+string(grant.Access))
	}
	for _, role := range k.Roles {
		descriptions = append(descriptions, "role="+role.Name)
	}
	return descriptions
}

// IsPattern reports whether the name in a grant's target is meant as a pattern.
func IsPattern(name string) bool { return strings.Contains(name, "*") }

// ValidatePattern returns ErrInvalidArgument unless pattern is an allocation name with some "*".
func ValidatePattern(pattern string) error {
	if ValidateAllocationName(strings.ReplaceAll(pattern, "*", "a")) != nil {
		return NewError(ErrInvalidArgument,
			"pattern %.80q must have 1 to 63 lowercase letters, digits, '.', '_', '-' or '*', and start with a letter, digit or '*'", pattern)
	}
	return nil
}

// GetPatternPrefix returns the start that all matches of pattern have.
func GetPatternPrefix(pattern string) string {
	prefix, _, _ := strings.Cut(pattern, "*")
	return prefix
}

// MatchesPattern is false for a data allocation, and for a provisional name, because no admin has chosen those.
func MatchesPattern(pattern string, entry *Allocation) bool {
	isMatch, _ := path.Match(pattern, entry.Name) // ValidatePattern admits no syntax but "*".
	return isMatch && entry.Name != "" && !IsDataName(entry.Name) && !entry.HasProvisionalName()
}

// IncludesAccess reports whether a grant of the level granted permits required.
func IncludesAccess(granted, required Access) bool {
	return granted == AccessWrite || required == AccessRead
}

// coversPath excludes a path with a ".." component after the prefix. The AWS CLI and s5cmd resolve that in a download,
// so the file would replace one outside the prefix in the copy of another user. On Windows, a backslash separates components too.
func coversPath(prefix, filePath string) bool {
	remainder, hasPrefix := strings.CutPrefix(filePath, prefix)
	isSeparator := func(character rune) bool { return character == '/' || character == '\\' }
	return hasPrefix && (!strings.Contains(remainder, "..") || !slices.Contains(strings.FieldsFunc(remainder, isSeparator), ".."))
}

func searchGrants(grants []Grant, allocation cluster.AllocationID) (firstIndex int, isFound bool) {
	return slices.BinarySearchFunc(grants, allocation, func(grant Grant, id cluster.AllocationID) int { return grant.Allocation.Compare(id) })
}

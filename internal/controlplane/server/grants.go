package server

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// maxPrefixLength is S3's limit on the length of a key.
const maxPrefixLength = 1024

type grantTarget struct {
	allocation cluster.AllocationID
	prefix     string
}

// mergeGrants applies update to the grants of key. A changed grant keeps its oldest version.
// Removals come first, and each includes the grants below its target, so that it leaves no access there.
func mergeGrants(t *state.Transaction, key *api.Key, update *api.GrantUpdate) error {
	var added, removed, patterns []api.Grant
	for _, target := range slices.Sorted(maps.Keys(update.Grants)) {
		switch grant, err := resolveGrant(t, target, update.Grants[target]); {
		case err != nil:
			return err
		case api.IsPattern(grant.Name):
			patterns = append(patterns, grant)
		case grant.Access == api.AccessNone:
			removed = append(removed, grant)
		default:
			added = append(added, grant)
		}
	}
	grants := map[grantTarget]api.Grant{}
	for _, grant := range slices.Concat(key.Grants, key.PrefixGrants) {
		grants[grantTarget{grant.Allocation, grant.Prefix}] = grant
	}
	for _, removal := range removed {
		delete(grants, grantTarget{removal.Allocation, removal.Prefix})
		for _, grant := range key.PrefixGrants {
			if grant.Allocation == removal.Allocation && strings.HasPrefix(grant.Prefix, removal.Prefix) {
				delete(grants, grantTarget{grant.Allocation, grant.Prefix})
			}
		}
	}
	for _, grant := range added {
		if previous, isFound := grants[grantTarget{grant.Allocation, grant.Prefix}]; isFound {
			grant.OldestVersion = previous.OldestVersion
		} else if grant.Prefix == "" {
			grant.OldestVersion = update.Versions[grant.Name]
		}
		grants[grantTarget{grant.Allocation, grant.Prefix}] = grant
	}
	if len(grants) > api.MaxGrantCount {
		return api.NewError(api.ErrInvalidArgument, "key would have %d grants, and the limit is %d", len(grants), api.MaxGrantCount)
	}
	key.Grants, key.PrefixGrants = []api.Grant{}, nil
	for _, grant := range slices.SortedFunc(maps.Values(grants), api.CompareGrants) {
		if grant.Prefix == "" {
			key.Grants = append(key.Grants, grant)
		} else {
			key.PrefixGrants = append(key.PrefixGrants, grant)
		}
	}
	if err := mergePatterns(t, key, patterns, update.Versions); err != nil {
		return err
	}
	return checkRemovals(key, removed)
}

// checkRemovals refuses the removal of a target that a wider grant of key still covers, because grants have no exceptions.
func checkRemovals(key *api.Key, removed []api.Grant) error {
	remaining := &api.Key{Grants: key.Grants, PrefixGrants: key.PrefixGrants, PatternGrants: key.PatternGrants, History: key.History}
	for _, removal := range removed {
		reading := api.Permission{Allocation: removal.Allocation, Name: removal.Name, Access: api.AccessRead}
		if reading.Scope.Path = removal.Prefix; reading.IsGrantedTo(remaining) {
			return newCoveredRemovalError(removal)
		}
	}
	return nil
}

func newCoveredRemovalError(removal api.Grant) error {
	return api.NewError(api.ErrInvalidArgument, "a wider grant covers %.200q; remove that, and grant the parts that should remain",
		api.FormatGrantTarget(removal.Name, removal.Prefix))
}

// resolveGrant returns a pattern as the name of a grant without an allocation.
func resolveGrant(t *state.Transaction, target string, access api.Access) (api.Grant, error) {
	name, prefix := api.SplitGrantTarget(target)
	grant, allocation := api.Grant{Name: name, Prefix: prefix, Access: access}, t.Allocations.Get(name)
	switch {
	case api.IsDataName(name):
		return grant, api.ValidateAllocationName(name)
	case access != api.AccessNone && access != api.AccessRead && access != api.AccessWrite:
		return grant, api.NewError(api.ErrInvalidArgument, "access to %.80q is %.40q, expected none, read or write", target, access)
	case len(prefix) > maxPrefixLength || strings.ContainsRune(prefix, utf8.RuneError):
		return grant, api.NewError(api.ErrInvalidArgument, "prefix %.80q must be UTF-8 of at most %d bytes", prefix, maxPrefixLength)
	case prefix != "" && !strings.HasSuffix(prefix, "/"):
		// Otherwise "plates" would also cover "plates-unreleased/".
		return grant, api.NewError(api.ErrInvalidArgument, `prefix %.200q must end with "/"`, target)
	case api.IsPattern(name):
		return grant, api.ValidatePattern(name)
	case allocation == nil:
		// This also holds for a removal, because a mistyped name would leave the intended grant in force.
		return grant, cmp.Or[error](recovery.DenyName.CheckTransaction(t), api.NewError(api.ErrNotFound, "allocation %.80q", name))
	}
	grant.Allocation = allocation.ID
	return grant, nil
}

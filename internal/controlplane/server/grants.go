package server

import (
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// This file has the changes that keys and roles have in common.

const (
	maxKeyNameLength = 256
	// maxPrefixLength is S3's limit on the length of a key.
	maxPrefixLength = 1024
)

// applyKeyOptions completes a new key or role.
func applyKeyOptions(t *state.Transaction, key *api.Key, options *api.KeyOptions, versions api.GrantVersions) error {
	if len(options.Name) > maxKeyNameLength || strings.ContainsFunc(options.Name, unicode.IsControl) {
		return api.NewError(api.ErrInvalidArgument, "name %.80q must have at most %d bytes and no control character",
			options.Name, maxKeyNameLength)
	}
	key.Name, key.Admin = options.Name, options.Admin
	return applyUpdate(t, key, &api.GrantUpdate{
		Grants: options.Grants, Versions: versions, History: &options.History, ExpiresAt: &options.ExpiresAt, AddedRoles: options.Roles,
	})
}

// updateRecord returns the new version of a key or role, without its secret.
func updateRecord(t *state.Transaction, stored *state.KeyRecord, update *api.GrantUpdate) (api.Key, error) {
	// Dropping a deleted role, or a grant on a deleted allocation, is no reduction.
	updated := *stored
	updated.Key = removeDeletedRights(t, stored.Key)
	previous := updated.Key
	if err := applyUpdate(t, &updated.Key, update); err != nil {
		return api.Key{}, err
	}
	if stored.IsPermanentAdmin() && !updated.IsPermanentAdmin() && !t.HasOtherAdmin(stored.ID) {
		return api.Key{}, newLastAdminError(stored.ID)
	}
	if isAccessReduced(&previous, &updated.Key) {
		updated.ReductionCount++
	}
	updated.WithdrawnGrants, updated.WithdrawnRoles = nil, nil
	t.Keys.Put(updated.ID, updated)
	return removeSecret(updated.Key), nil
}

// applyUpdate modifies none of the slices that key had.
func applyUpdate(t *state.Transaction, key *api.Key, update *api.GrantUpdate) error {
	if update.History != nil {
		key.History = *update.History
	}
	if expiry := update.ExpiresAt; expiry != nil {
		if !expiry.IsZero() && !expiry.After(t.Now) {
			return api.NewError(api.ErrInvalidArgument, "expiry %s is not after the controllers' time %s",
				expiry.UTC().Format(time.RFC3339), t.Now.Format(time.RFC3339))
		}
		key.ExpiresAt = expiry.UTC()
	}
	if err := mergeRoles(t, key, update); err != nil {
		return err
	}
	return mergeGrants(t, key, update)
}

// removeDeletedRights also gives the remaining grants their allocations' current names.
func removeDeletedRights(t *state.Transaction, key api.Key) api.Key {
	key.Roles = slices.DeleteFunc(slices.Clone(key.Roles), func(reference api.RoleReference) bool {
		role := t.Keys.Get(reference.ID)
		return role != nil && role.IsRevoked
	})
	return removeGrants(t.Base, key, func(grant api.Grant) bool {
		// The allocation may have been created earlier in this transaction.
		named := t.Allocations.Get(grant.Name)
		isAbsent := t.Base.GetAllocationByID(grant.Allocation) == nil && (named == nil || named.ID != grant.Allocation)
		// A recovery may still find an allocation of an unconfirmed group.
		return isAbsent && recovery.CheckGroupIsConfirmed(t.Base, grant.Allocation.Group) == nil
	})
}

// removeDeadGrants leaves out deleted roles, and the grants on deleted allocations.
// They stay stored until the key changes, and permit nothing.
func removeDeadGrants(s *state.State, key api.Key) api.Key {
	key.Roles = slices.DeleteFunc(slices.Clone(key.Roles), func(reference api.RoleReference) bool { return s.Roles[reference.ID] == nil })
	return removeGrants(s, key, func(grant api.Grant) bool { return s.GetAllocationByID(grant.Allocation) == nil })
}

func removeGrants(s *state.State, key api.Key, isRemoved func(api.Grant) bool) api.Key {
	key = updateGrantNames(s, key)
	key.Grants, key.PrefixGrants = slices.DeleteFunc(key.Grants, isRemoved), slices.DeleteFunc(key.PrefixGrants, isRemoved)
	return key
}

// updateGrantNames returns key with a copy of its grants. A stored grant keeps its former name after an adoption.
func updateGrantNames(s *state.State, key api.Key) api.Key {
	key.Grants, key.PrefixGrants = slices.Clone(key.Grants), slices.Clone(key.PrefixGrants)
	for _, grants := range [...][]api.Grant{key.Grants, key.PrefixGrants} {
		for index, grant := range grants {
			if allocation := s.GetAllocationByID(grant.Allocation); allocation != nil {
				grants[index].Name = allocation.Name
			}
		}
	}
	return key
}

type grantTarget struct {
	allocation cluster.AllocationID
	prefix     string
}

// mergeGrants applies update to the grants of key. A changed grant keeps its oldest version.
// Removals come first, and each includes the grants below its target, so that it leaves no access there.
func mergeGrants(t *state.Transaction, key *api.Key, update *api.GrantUpdate) error {
	grants := map[grantTarget]api.Grant{}
	for _, grant := range slices.Concat(key.Grants, key.PrefixGrants) {
		grants[grantTarget{grant.Allocation, grant.Prefix}] = grant
	}
	var added, removed []api.Grant
	for _, target := range slices.Sorted(maps.Keys(update.Grants)) {
		grant, err := resolveGrant(t, target, update.Grants[target])
		if err != nil {
			return err
		}
		grant.OldestVersion = update.Versions[grant.Name]
		if previous, isFound := grants[grantTarget{grant.Allocation, grant.Prefix}]; isFound {
			grant.OldestVersion = previous.OldestVersion
		}
		if grant.Access == api.AccessNone {
			removed = append(removed, grant)
		} else {
			added = append(added, grant)
		}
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
	return checkRemovals(key, removed)
}

// checkRemovals refuses the removal of a prefix that a wider grant of key still covers, because grants have no exceptions.
func checkRemovals(key *api.Key, removed []api.Grant) error {
	remaining := &api.Key{Grants: key.Grants, PrefixGrants: key.PrefixGrants}
	for _, removal := range removed {
		reading := api.Permission{Allocation: removal.Allocation, Access: api.AccessRead, Scope: api.Scope{Path: removal.Prefix}}
		if reading.IsGrantedTo(remaining) {
			return api.NewError(api.ErrInvalidArgument, "a wider grant covers %.200q; remove that, and grant the prefixes that should remain",
				removal.Name+"/"+removal.Prefix)
		}
	}
	return nil
}

func resolveGrant(t *state.Transaction, target string, access api.Access) (api.Grant, error) {
	name, prefix := api.SplitGrantTarget(target)
	allocation := t.Allocations.Get(name)
	switch {
	case api.IsDataName(target):
		return api.Grant{}, api.ValidateAllocationName(target)
	case access != api.AccessNone && access != api.AccessRead && access != api.AccessWrite:
		return api.Grant{}, api.NewError(api.ErrInvalidArgument, "access to %.80q is %.40q, expected none, read or write", target, access)
	case len(prefix) > maxPrefixLength || strings.ContainsRune(prefix, utf8.RuneError):
		return api.Grant{}, api.NewError(api.ErrInvalidArgument, "prefix %.80q must be UTF-8 of at most %d bytes", prefix, maxPrefixLength)
	case prefix != "" && !strings.HasSuffix(prefix, "/"):
		// Otherwise "plates" would also cover "plates-unreleased/".
		return api.Grant{}, api.NewError(api.ErrInvalidArgument, `prefix %.200q must end with "/"`, target)
	case allocation == nil:
		if _, err := recovery.LookUpName(t.Base, name); err != nil {
			return api.Grant{}, err
		}
		// This also holds for a removal, because a mistyped name would leave the intended grant in force.
		return api.Grant{}, api.NewError(api.ErrNotFound, "allocation %.80q", name)
	}
	return api.Grant{Name: name, Allocation: allocation.ID, Prefix: prefix, Access: access}, nil
}

// isAccessReduced reports whether updated lacks something that previous permits, now or later.
func isAccessReduced(previous, updated *api.Key) bool {
	isGrantReduced := func(grant api.Grant) bool {
		return !api.Permission{Allocation: grant.Allocation, Access: grant.Access, Scope: api.Scope{Path: grant.Prefix}}.IsGrantedTo(updated)
	}
	isRoleRemoved := func(role api.RoleReference) bool { return !slices.Contains(updated.Roles, role) }
	expiresEarlier := !updated.ExpiresAt.IsZero() && (previous.ExpiresAt.IsZero() || updated.ExpiresAt.Before(previous.ExpiresAt))
	return slices.ContainsFunc(previous.Grants, isGrantReduced) || slices.ContainsFunc(previous.PrefixGrants, isGrantReduced) ||
		slices.ContainsFunc(previous.Roles, isRoleRemoved) || (previous.History && !updated.History) || expiresEarlier
}

package server

import (
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// This file has the changes that keys and roles have in common.

const maxKeyNameLength = 256

// storeNewRecord completes a key or role from its options.
func storeNewRecord(t *state.Transaction, record state.KeyRecord, options *api.KeyOptions, versions api.GrantVersions) (api.Key, error) {
	if len(options.Name) > maxKeyNameLength || strings.ContainsFunc(options.Name, unicode.IsControl) {
		return api.Key{}, api.NewError(api.ErrInvalidArgument, "name %.80q must have at most %d bytes and no control character",
			options.Name, maxKeyNameLength)
	}
	if err := applyUpdate(t, &record.Key, api.MakeInitialUpdate(options, versions)); err != nil {
		return api.Key{}, err
	}
	t.AssignShard(&record)
	t.Keys.Put(record.ID, record)
	return record.Key, nil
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
	var err error
	if updated.RemovedPatterns, err = listRemovedPatterns(stored, update); err != nil {
		return api.Key{}, err
	}
	if stored.IsPermanentAdmin() && !updated.IsPermanentAdmin() && !t.HasOtherAdmin(stored.ID) {
		return api.Key{}, newLastAdminError(stored.ID)
	}
	if recovery.IsAccessReduced(&previous, &updated.Key) {
		updated.ReductionCount++
	}
	updated.WithdrawnGrants, updated.WithdrawnRights = nil, nil
	t.Keys.Put(updated.ID, updated)
	return removeSecret(updated.Key), nil
}

// applyUpdate modifies none of the slices that key had.
func applyUpdate(t *state.Transaction, key *api.Key, update *api.GrantUpdate) error {
	if err := api.CheckRolesVersion(t.Header.ClusterVersion); err != nil && update.NeedsRolesVersion() {
		return err
	}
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
	key.Roles = slices.DeleteFunc(slices.Clone(key.Roles), func(reference api.RoleReference) bool {
		// A recovery may still find a role without a record.
		role := s.GetKeyRecord(reference.ID)
		return role != nil && role.IsRevoked
	})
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

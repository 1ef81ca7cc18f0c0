package state

import (
	"slices"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// AddRoleRights returns the effective key: a copy of key with what its roles permit now.
func (s *State) AddRoleRights(key api.Key) api.Key {
	if len(key.Roles) == 0 {
		return key
	}
	references := key.Roles
	key.Roles, key.Dependencies = nil, map[string]uint64{}
	key.Grants, key.PrefixGrants = slices.Clone(key.Grants), slices.Clone(key.PrefixGrants)
	for _, reference := range references {
		role := s.Roles[reference.ID]
		if role == nil {
			continue
		}
		// An expired role remains a dependency, because an admin can extend it.
		key.Dependencies[role.ID] = role.ReductionCount
		if role.IsExpired() {
			continue
		}
		if !role.ExpiresAt.IsZero() && (key.StaleAt.IsZero() || role.ExpiresAt.Before(key.StaleAt)) {
			key.StaleAt = role.ExpiresAt
		}
		key.Roles, key.Admin = append(key.Roles, api.RoleReference{ID: role.ID, Name: role.Name}), key.Admin || role.Admin
		key.Grants = appendRoleGrants(key.Grants, role.Grants, role.History)
		key.PrefixGrants = appendRoleGrants(key.PrefixGrants, role.PrefixGrants, role.History)
	}
	key.Grants, key.PrefixGrants = uniteGrants(key.Grants), uniteGrants(key.PrefixGrants)
	return key
}

func appendRoleGrants(grants, added []api.Grant, hasHistory bool) []api.Grant {
	for _, grant := range added {
		if hasHistory {
			grant.OldestVersion = 0
		}
		grants = append(grants, grant)
	}
	return grants
}

// uniteGrants sorts grants in place, and replaces those with one target by their union.
func uniteGrants(grants []api.Grant) []api.Grant {
	slices.SortFunc(grants, api.CompareGrants)
	united := grants[:0]
	for _, grant := range grants {
		if len(united) == 0 || api.CompareGrants(united[len(united)-1], grant) != 0 {
			united = append(united, grant)
			continue
		}
		last := &united[len(united)-1]
		last.OldestVersion = min(last.OldestVersion, grant.OldestVersion)
		if grant.Access == api.AccessWrite {
			last.Access = api.AccessWrite
		}
	}
	return united
}

// FindRoles returns the roles with this name or ID. Only a recovery can leave two with one name.
func (t *Transaction) FindRoles(name string) (roles []*KeyRecord) {
	for record := range t.Keys.Scan(t.Base.Roles) {
		if record.IsRole() && !record.IsRevoked && (record.Name == name || record.ID == name) {
			roles = append(roles, record)
		}
	}
	return roles
}

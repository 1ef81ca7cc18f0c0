package recovery

import (
	"slices"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A node learns how often a key has lost access before it has the key's shard, and format 2 stored only that count.
// A state with a lower count withdraws all of the key's grants, until a shard shows which of them remain.

const findingGrantsWithdrawn api.FindingKind = "grants_withdrawn"

// IsAccessReduced reports whether updated lacks something that previous permits, now or later. Both are stored records.
func IsAccessReduced(previous, updated *api.Key) bool {
	if !updated.ExpiresAt.IsZero() && (previous.ExpiresAt.IsZero() || updated.ExpiresAt.Before(previous.ExpiresAt)) {
		return true
	}
	isGrantReduced := func(grant api.Grant) bool {
		return !api.Permission{Allocation: grant.Allocation, Access: grant.Access, Scope: api.Scope{Path: grant.Prefix}}.IsGrantedTo(updated)
	}
	isPatternReduced := func(grant api.PatternGrant) bool {
		return !slices.ContainsFunc(updated.PatternGrants, func(other api.PatternGrant) bool {
			return other.Pattern == grant.Pattern && other.Prefix == grant.Prefix && api.IncludesAccess(other.Access, grant.Access)
		})
	}
	isRoleRemoved := func(role api.RoleReference) bool { return !api.DependsOnRecord(updated, role.ID) }
	return !updated.Admin && (slices.ContainsFunc(previous.Grants, isGrantReduced) ||
		slices.ContainsFunc(previous.PrefixGrants, isGrantReduced) || slices.ContainsFunc(previous.PatternGrants, isPatternReduced) ||
		slices.ContainsFunc(previous.Roles, isRoleRemoved) || (previous.History && !updated.History))
}

func mergeReductionCount(t *state.Transaction, id string, recordedCount uint64) {
	stored := t.Keys.Get(id)
	if stored == nil || stored.IsRevoked || stored.ReductionCount >= recordedCount {
		return
	}
	updated := *stored
	updated.WithdrawnGrants, updated.Grants = slices.Concat(stored.WithdrawnGrants, stored.Grants), []api.Grant{}
	updated.WithdrawnRights = slices.Concat(stored.WithdrawnRights, api.FormatGrants(&updated.Key))
	updated.PrefixGrants, updated.PatternGrants, updated.Roles = nil, nil, nil
	updated.History, updated.ReductionCount = false, recordedCount
	// An admin loses access only by an expiry, whose time the count does not tell.
	if updated.Admin && t.Header.ClusterVersion >= api.RolesVersion && (updated.ExpiresAt.IsZero() || updated.ExpiresAt.After(t.Now)) {
		updated.ExpiresAt, updated.WithdrawnRights = t.Now, append(updated.WithdrawnRights, "admin, by an expiry")
	}
	t.Keys.PutUnchanged(id, updated)
}

func listWithdrawnGrantFindings(s *state.State) (findings []api.Finding) {
	s.Keys.Ascend(func(record *state.KeyRecord) bool {
		if len(record.WithdrawnGrants)+len(record.WithdrawnRights) == 0 {
			return true
		}
		rights := slices.Concat(api.FormatGrants(&api.Key{Grants: record.WithdrawnGrants}), record.WithdrawnRights)
		finding := api.Finding{
			Kind: findingGrantsWithdrawn, Severity: api.HealthHealthy, Subject: "access key " + record.ID,
			Description: "lost some access after the recovered state, so all its grants are withdrawn: " + api.FormatNames(rights),
			NextStep:    "give back those that it should have, and its expiry, with `ostraka key grant`, or revoke it",
		}
		if record.IsRole() {
			finding.Subject = "role " + record.Name
			finding.NextStep = "give back those that it should have, and its expiry, with `ostraka role grant`, or delete it"
		}
		findings = append(findings, finding)
		return true
	})
	return findings
}

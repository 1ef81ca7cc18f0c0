package server

import (
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// The nodes witness only how often a key has lost access. If an older state has a lower
// count, it cannot know which of the key's grants were removed, and so withdraws all of them.

const findingGrantsWithdrawn api.FindingKind = "grants_withdrawn"

// isAccessReduced reports whether updated lacks something that previous permits.
func isAccessReduced(previous, updated *api.Key) bool {
	isReduced := func(grant api.Grant) bool { return !updated.Allows(grant.Allocation, grant.Access) }
	return slices.ContainsFunc(previous.Grants, isReduced) || (previous.History && !updated.History)
}

func (t *transaction) mergeReductionCount(id string, witnessedCount uint64) {
	stored := t.keys.get(id)
	if stored == nil || stored.IsRevoked || stored.ReductionCount >= witnessedCount {
		return
	}
	updated := *stored
	updated.WithdrawnGrants = slices.Concat(stored.WithdrawnGrants, stored.Grants)
	updated.Grants, updated.History, updated.ReductionCount = []api.Grant{}, false, witnessedCount
	t.keys.put(id, updated)
}

func (s *state) listWithdrawnGrantFindings() (findings []api.Finding) {
	s.keys.Ascend(func(record *keyRecord) bool {
		if len(record.WithdrawnGrants) == 0 {
			return true
		}
		var grants []string
		for _, grant := range record.WithdrawnGrants {
			grants = append(grants, fmt.Sprintf("%s:%s", grant.Name, grant.Access))
		}
		findings = append(findings, api.Finding{
			Kind: findingGrantsWithdrawn, Severity: api.HealthHealthy, Subject: "access key " + record.ID,
			Description: "lost some access after the recovered state, so all its grants are withdrawn: " + formatNames(grants),
			NextStep:    "give back those that it should have with `ostraka key grant`, or revoke it",
		})
		return true
	})
	return findings
}

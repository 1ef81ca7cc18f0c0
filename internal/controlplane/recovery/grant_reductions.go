package recovery

import (
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A node learns how often a key has lost access before it has the key's shard, and format 2 stored only that count.
// A state with a lower count withdraws all of the key's grants, until a shard shows which of them remain.

const findingGrantsWithdrawn api.FindingKind = "grants_withdrawn"

// IsAccessReduced reports whether updated lacks something that previous permits.
func IsAccessReduced(previous, updated *api.Key) bool {
	isReduced := func(grant api.Grant) bool { return !updated.Allows(grant.Allocation, grant.Access) }
	return slices.ContainsFunc(previous.Grants, isReduced) || (previous.History && !updated.History)
}

func mergeReductionCount(t *state.Transaction, id string, recordedCount uint64) {
	stored := t.Keys.Get(id)
	if stored == nil || stored.IsRevoked || stored.ReductionCount >= recordedCount {
		return
	}
	updated := *stored
	updated.WithdrawnGrants = slices.Concat(stored.WithdrawnGrants, stored.Grants)
	updated.Grants, updated.History, updated.ReductionCount = []api.Grant{}, false, recordedCount
	t.Keys.PutUnchanged(id, updated)
}

func listWithdrawnGrantFindings(s *state.State) (findings []api.Finding) {
	s.Keys.Ascend(func(record *state.KeyRecord) bool {
		if len(record.WithdrawnGrants) == 0 {
			return true
		}
		var grants []string
		for _, grant := range record.WithdrawnGrants {
			grants = append(grants, fmt.Sprintf("%s:%s", grant.Name, grant.Access))
		}
		findings = append(findings, api.Finding{
			Kind: findingGrantsWithdrawn, Severity: api.HealthHealthy, Subject: "access key " + record.ID,
			Description: "lost some access after the recovered state, so all its grants are withdrawn: " + api.FormatNames(grants),
			NextStep:    "give back those that it should have with `ostraka key grant`, or revoke it",
		})
		return true
	})
	return findings
}

package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// mergePatterns applies results of resolveGrant to key.PatternGrants, which it replaces by a copy. It follows the change of key.History.
func mergePatterns(t *state.Transaction, key *api.Key, updates []api.Grant, versions api.GrantVersions) error {
	grants := slices.Clone(key.PatternGrants)
	for _, update := range updates {
		if update.Access == api.AccessNone {
			grants = slices.DeleteFunc(grants, func(grant api.PatternGrant) bool {
				return grant.Pattern == update.Name && strings.HasPrefix(grant.Prefix, update.Prefix)
			})
		}
	}
	for _, update := range updates {
		if update.Access == api.AccessNone {
			continue
		}
		index := slices.IndexFunc(grants, func(grant api.PatternGrant) bool {
			return grant.Pattern == update.Name && grant.Prefix == update.Prefix
		})
		if index >= 0 && !grants[index].NeedsHistory {
			grants[index].Access = update.Access
			continue
		}
		grant, err := makePatternGrant(t, update, versions)
		if err != nil {
			return err
		}
		if index < 0 {
			grants = append(grants, grant)
		} else {
			grants[index] = grant
		}
	}
	key.PatternGrants = grants
	return cmp.Or(checkPatternLimits(key), checkPatternRemovals(grants, updates))
}

// makePatternGrant gives version 0 to a match that versions lacks, because that was created during the caller's call.
func makePatternGrant(t *state.Transaction, update api.Grant, versions api.GrantVersions) (api.PatternGrant, error) {
	grant := api.PatternGrant{Pattern: update.Name, Prefix: update.Prefix, Access: update.Access}
	if grant.Prefix != "" {
		return grant, nil
	}
	if err := recovery.DenyName.CheckTransaction(t); err != nil {
		return grant, err
	}
	// The allocations of this batch count as later ones.
	_, isListed := versions[grant.Pattern]
	if grant.LastSerial, grant.NeedsHistory = t.Base.Header.LastSerial, !isListed; !isListed {
		return grant, nil
	}
	grant.OldestVersions = map[uint64]uint64{}
	for allocation := range (caller{}).scanAllocations(t.Base, &api.AllocationQuery{Prefix: api.GetPatternPrefix(grant.Pattern)}, nil) {
		if api.MatchesPattern(grant.Pattern, &allocation) {
			grant.OldestVersions[allocation.ID.Serial] = versions[allocation.Name]
		}
	}
	return grant, nil
}

func checkPatternLimits(key *api.Key) error {
	versionCount := 0
	for _, grant := range key.PatternGrants {
		versionCount += len(grant.OldestVersions)
		if grant.NeedsHistory && !key.History {
			return api.NewError(api.ErrInvalidArgument, "pattern %q needs --history, because the patterns match over %d existing allocations",
				grant.Pattern, api.MaxGrantCount)
		}
	}
	switch {
	case versionCount > api.MaxGrantCount:
		return api.NewError(api.ErrInvalidArgument, "the patterns would match %d existing allocations, and the limit is %d; use another role",
			versionCount, api.MaxGrantCount)
	case len(key.PatternGrants) > api.MaxPatternCount:
		return api.NewError(api.ErrInvalidArgument, "key would have %d patterns, and the limit is %d",
			len(key.PatternGrants), api.MaxPatternCount)
	}
	return nil
}

// checkPatternRemovals refuses the removal of a pattern that a remaining one covers, as "show-*" does "show-a*".
func checkPatternRemovals(remaining []api.PatternGrant, updates []api.Grant) error {
	for _, update := range updates {
		isCovering := func(grant api.PatternGrant) bool {
			return strings.HasPrefix(update.Prefix, grant.Prefix) && api.MatchesPattern(grant.Pattern, &api.Allocation{Name: update.Name})
		}
		if update.Access == api.AccessNone && slices.ContainsFunc(remaining, isCovering) {
			return newCoveredRemovalError(update)
		}
	}
	return nil
}

// listRemovedPatterns refuses a pattern that stored lacks, because a mistyped one would leave the intended grant in force.
func listRemovedPatterns(stored *state.KeyRecord, update *api.GrantUpdate) (patterns []string, err error) {
	for _, target := range slices.Sorted(maps.Keys(update.Grants)) {
		pattern, _ := api.SplitGrantTarget(target)
		if update.Grants[target] != api.AccessNone || !api.IsPattern(pattern) {
			continue
		}
		hasPattern := func(grant api.PatternGrant) bool { return grant.Pattern == pattern }
		if !slices.ContainsFunc(stored.PatternGrants, hasPattern) && !slices.Contains(stored.RemovedPatterns, pattern) {
			return nil, api.NewError(api.ErrNotFound, "%s has no grant with the pattern %q", stored.ID, pattern)
		}
		patterns = append(patterns, pattern)
	}
	return patterns, nil
}

// findOwner lets a process match patterns against an allocation of which a request has only the ID.
func (c *controller) findOwner(_ context.Context, _ caller, id *cluster.AllocationID) (*api.Allocation, error) {
	c.mirror.Mutex.RLock()
	defer c.mirror.Mutex.RUnlock()
	s := c.mirror.State
	if record := s.GetAllocationByID(*id); record != nil && !api.IsDataName(s.GetOwner(record).Name) {
		return &s.GetOwner(record).Allocation, nil
	}
	return nil, cmp.Or[error](recovery.DenyName.CheckState(s), api.NewError(api.ErrNotFound, "allocation %s", id))
}

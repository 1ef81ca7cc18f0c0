package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

// parallelVersionReadCount is the number of allocations whose versions a change of grants reads at a time.
const parallelVersionReadCount = 32

// readGrantedVersions returns the current version of each allocation that grants gives access to as a whole.
// It leaves out an absent allocation and an unknown access level, which the controllers refuse.
func (c *Client) readGrantedVersions(ctx context.Context, grants map[string]Access) (api.GrantVersions, error) {
	if err := c.getEngine().RequireAdmin(ctx); err != nil {
		return nil, engine.TranslateError(err)
	}
	names, patterns, err := c.listGrantedNames(ctx, grants)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	versions := api.GrantVersions{}
	for _, pattern := range patterns {
		versions[pattern] = 0
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(parallelVersionReadCount)
	for _, name := range names {
		readers.Go(func() error {
			version, err := c.Allocation(name).GetVersion(ctx)
			if errors.Is(err, ErrAllocationNotFound) {
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			versions[name] = version
			return err
		})
	}
	return versions, readers.Wait()
}

// listGrantedNames also returns the patterns whose matches names has. It omits those that exceed api.MaxGrantCount.
func (c *Client) listGrantedNames(ctx context.Context, grants map[string]Access) (names, patterns []string, err error) {
	matchCount := 0
	for _, target := range slices.Sorted(maps.Keys(grants)) {
		name, prefix := api.SplitGrantTarget(target)
		if access := grants[target]; prefix != "" || (access != AccessRead && access != AccessWrite) {
			continue
		}
		if !api.IsPattern(name) {
			names = append(names, name)
			continue
		}
		matches, err := c.listMatches(ctx, name, api.MaxGrantCount-matchCount+1)
		if err != nil {
			return nil, nil, err
		}
		if matchCount+len(matches) <= api.MaxGrantCount {
			names, patterns, matchCount = append(names, matches...), append(patterns, name), matchCount+len(matches)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), patterns, nil
}

func (c *Client) listMatches(ctx context.Context, pattern string, limit int) (names []string, err error) {
	if err := api.ValidatePattern(pattern); err != nil {
		return nil, engine.TranslateError(err)
	}
	for entry, err := range translateErrors(c.getControl().ScanAllocations(ctx, api.AllocationQuery{Prefix: api.GetPatternPrefix(pattern)})) {
		if err != nil || len(names) == limit {
			return names, err
		}
		if api.MatchesPattern(pattern, &entry) {
			names = append(names, entry.Name)
		}
	}
	return names, nil
}

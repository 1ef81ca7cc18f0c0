package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// AllocationInfo is an entry of the catalog.
type AllocationInfo struct {
	Name      string    `json:"name"`
	CreatedAt time.Time `json:"created_at"`
}

func makeAllocationInfo(entry api.Allocation) AllocationInfo {
	return AllocationInfo{Name: entry.Name, CreatedAt: entry.CreatedAt}
}

// CreateAllocation adds an empty allocation, or returns ErrAllocationExists. It needs an admin key.
func (c *Client) CreateAllocation(ctx context.Context, name string) (AllocationInfo, error) {
	entry, err := c.getControl().CreateAllocation(ctx, name)
	if errors.Is(err, api.ErrAlreadyExists) && c.finishInterruptedDeletion(ctx, name) {
		entry, err = c.getControl().CreateAllocation(ctx, name)
	}
	if err == nil {
		err = c.getEngine().SendNameToMembers(ctx, entry)
	} else if errors.Is(err, api.ErrAlreadyExists) {
		err = cmp.Or(c.getEngine().ConfirmName(ctx, name), err)
	}
	return makeAllocationInfo(entry), c.Allocation(name).wrapError("create allocation", "", err)
}

// finishInterruptedDeletion removes a catalog entry whose final batch is committed, and reports whether it did.
func (c *Client) finishInterruptedDeletion(ctx context.Context, name string) bool {
	entry, err := c.getEngine().ResolveName(ctx, name)
	if err != nil {
		return false
	}
	call := c.Allocation(name).beginCall()
	_, err = call.ReadAllocation(ctx, entry.ID, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}})
	return errors.Is(err, ErrAllocationNotFound) && c.getControl().DeleteAllocation(ctx, entry) == nil
}

// StatAllocation returns the catalog entry of name, or ErrAllocationNotFound. It may answer from a cache that follows the controllers.
func (c *Client) StatAllocation(ctx context.Context, name string) (AllocationInfo, error) {
	entry, err := c.getEngine().ResolveName(ctx, name)
	return makeAllocationInfo(entry), c.Allocation(name).wrapError("stat allocation", "", err)
}

// ListAllocations iterates over the allocations that the key may read, in order of name, and ends after an error.
func (c *Client) ListAllocations(ctx context.Context) iter.Seq2[AllocationInfo, error] {
	return func(yield func(AllocationInfo, error) bool) {
		for entry, err := range c.getControl().ScanAllocations(ctx, api.AllocationQuery{}) {
			if !yield(makeAllocationInfo(entry), engine.TranslateError(err)) {
				return
			}
		}
	}
}

// DeleteAllocationOptions are the optional parameters of DeleteAllocation.
type DeleteAllocationOptions struct {
	// Force deletes an allocation that has files. Without it, that is ErrAllocationNotEmpty.
	// It also deletes an allocation that has permanently lost its quorum, unless a surviving member has a locked snapshot.
	Force bool
	// OnlyIfNoHistory also returns ErrAllocationNotEmpty while the allocation retains earlier versions of files.
	// It is off by default, because S3 clients expect to delete a bucket that they have just emptied.
	// The CLI sets it: journal/working-copies.md.
	OnlyIfNoHistory bool
}

// DeleteAllocation permanently removes an allocation and its history. It needs an admin key.
// After ErrOutcomeUnknown, repeat the call.
func (c *Client) DeleteAllocation(ctx context.Context, name string, options DeleteAllocationOptions) error {
	return c.Allocation(name).wrapError("delete allocation", "", c.deleteAllocation(ctx, name, options))
}

// deleteAllocation commits the final batch first, so that no client with a cached ID can write after the name is free.
func (c *Client) deleteAllocation(ctx context.Context, name string, options DeleteAllocationOptions) error {
	if err := c.getEngine().RequireAdmin(ctx); err != nil {
		return err
	}
	entry, err := c.getControl().ReloadAllocation(ctx, name)
	if errors.Is(err, api.ErrNotFound) {
		return ErrAllocationNotFound
	}
	if err != nil {
		return err
	}
	call := c.Allocation(name).beginCall()
	var m engine.Mutation
	m.AddChange(history.Change{Kind: history.ChangeDeleteAllocation, OnlyIfEmpty: !options.Force})
	if options.OnlyIfNoHistory {
		err = requireNoHistory(ctx, call, entry.ID, &m)
	}
	if err == nil {
		_, err = call.CommitTo(ctx, entry.ID, &m)
	}
	if options.Force && c.Allocation(name).isBeyondRepair(ctx, entry.ID, err) {
		err = c.Allocation(name).checkNoSnapshotIsLocked(ctx, entry.ID)
	}
	if err != nil && !errors.Is(err, ErrAllocationNotFound) {
		return err
	}
	if err := c.getControl().DeleteAllocation(ctx, entry); err != nil {
		// The text alone is kept, because err would claim that nothing was applied.
		return fmt.Errorf("%w: the files are deleted, but the name may remain: %s", ErrOutcomeUnknown, err.Error())
	}
	return nil
}

// requireNoHistory checks the state, and adds the condition to m that no file changes after the check.
func requireNoHistory(ctx context.Context, call engine.Call, id cluster.AllocationID, m *engine.Mutation) error {
	result, err := call.ReadAllocation(ctx, id, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}})
	if err != nil {
		return err
	}
	if state := result.Answer.State; state.FileCount == 0 && (state.Horizon < state.LastSupersedeVersion || state.KeptFileCount > 0) {
		return fmt.Errorf("%w: it retains earlier versions of deleted files", ErrAllocationNotEmpty)
	}
	m.Operation.Conditions = []history.Condition{{Kind: history.ConditionAllocationVersion, Version: result.Answer.Version}}
	return nil
}

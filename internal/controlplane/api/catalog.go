package api

import (
	"context"
	"iter"
	"math/rand/v2"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// CreateAllocation adds name to the catalog, or returns ErrAlreadyExists or
// ErrTooFewNodes. It needs an admin key or a gateway.
func (c *Client) CreateAllocation(ctx context.Context, name string) (Allocation, error) {
	allocation, err := call(ctx, c.transport, CreateAllocationEndpoint, &AllocationCreation{Name: name, RequestID: rand.Uint64()})
	if err != nil {
		return Allocation{}, err
	}
	c.allocations.invalidate(name)
	return *allocation, nil
}

// ResolveAllocation returns the allocation, whose group GetGroup then has. A
// cached result costs no lock. ErrNotFound is never cached. A key without a
// grant gets ErrPermission, whether or not the name exists.
func (c *Client) ResolveAllocation(ctx context.Context, name string) (Allocation, error) {
	return dereference(c.allocations.get(ctx, name))
}

// HasCachedAllocation reports whether ResolveAllocation of name needs no controller. The allocation may be deleted since.
func (c *Client) HasCachedAllocation(name string) bool {
	return c.allocations.getCachedOrExpired(name) != nil
}

// ReloadAllocation is ResolveAllocation that asks the controllers. If they are unavailable, the cached entry remains.
func (c *Client) ReloadAllocation(ctx context.Context, name string) (Allocation, error) {
	return dereference(c.allocations.fetch(ctx, name))
}

// InvalidateAllocation makes the next ResolveAllocation of name ask the
// controllers. Call it when members answer that the cached ID is deleted.
func (c *Client) InvalidateAllocation(name string) { c.allocations.invalidate(name) }

func (c *Client) fetchAllocation(ctx context.Context, name string) (*Allocation, error) {
	if ValidateAllocationName(name) != nil && !IsDataName(name) {
		return nil, NewError(ErrNotFound, "%.80q is not a valid allocation name", name)
	}
	allocation, err := call(ctx, c.transport, ResolveEndpoint, &name)
	if err != nil {
		return nil, err
	}
	if err := c.LoadGroupOf(ctx, allocation.ID); err != nil {
		return nil, err
	}
	return allocation, nil
}

// LoadGroupOf refreshes the map if that does not cover the allocation, or is older than it.
func (c *Client) LoadGroupOf(ctx context.Context, allocation cluster.AllocationID) error {
	if c.subscriber.addAllocation(allocation) && c.hasGroupOf(allocation) {
		return nil
	}
	return c.Refresh(ctx)
}

// LoadCreatedGroup is LoadGroupOf between the creation of an allocation and its naming on the members. A refresh can outlast
// a recovery of the controllers, which hears the members without the name. So the name is looked up again after one.
func (c *Client) LoadCreatedGroup(ctx context.Context, created Allocation) error {
	if c.subscriber.addAllocation(created.ID) && c.hasGroupOf(created.ID) {
		return nil
	}
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	current, err := c.ReloadAllocation(ctx, created.Name)
	if err == nil && current.ID != created.ID {
		return NewError(ErrNotFound, "allocation %q has ID %s, expected %s", created.Name, current.ID, created.ID)
	}
	return err
}

func (c *Client) hasGroupOf(allocation cluster.AllocationID) bool {
	group := c.GetGroup(allocation.Group)
	return group != nil && group.Epoch >= allocation.CreationEpoch
}

// DeleteAllocation removes the catalog entry with this ID, if there is one. The
// caller first commits the allocation's final batch, unless its quorum is lost for good. It needs an admin key, a gateway or a member.
func (c *Client) DeleteAllocation(ctx context.Context, allocation Allocation) error {
	defer c.allocations.invalidate(allocation.Name)
	return send(ctx, c.transport, DeleteAllocationEndpoint, &allocation.ID)
}

// ListAllocations returns one page of the catalog.
func (c *Client) ListAllocations(ctx context.Context, query AllocationQuery) (*Page[Allocation], error) {
	return call(ctx, c.transport, ListAllocationsEndpoint, &query)
}

// ScanAllocations iterates over all pages of query. It ends after an error.
func (c *Client) ScanAllocations(ctx context.Context, query AllocationQuery) iter.Seq2[Allocation, error] {
	return scanPages(query.After, func(after string) (*Page[Allocation], error) {
		query.After = after
		return c.ListAllocations(ctx, query)
	})
}

func scanPages[Item any](start string, getPage func(after string) (*Page[Item], error)) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for after := start; ; {
			page, err := getPage(after)
			if err != nil {
				yield(*new(Item), err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			after = page.Next
			if after == "" {
				return
			}
		}
	}
}

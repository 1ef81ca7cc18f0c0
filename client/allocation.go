package client

import (
	"context"
	"errors"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/blobcache"
	"github.com/picoleta/ostraka/internal/engine/quorumwait"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Allocation is a handle to the allocation that has a given name at the time of each call.
// It is immutable, and safe for concurrent use.
type Allocation struct {
	client *Client
	name   string
	author string
	// key is nil if the nodes check the grants.
	key *Key
	// version is nil unless the handle comes from AtVersion.
	version *uint64
	// base is zero unless the handle comes from BeginWrite.
	base baseVersion
}

// Allocation returns a handle. It performs no I/O, so a missing allocation shows only when the handle is used.
func (c *Client) Allocation(name string) *Allocation {
	return &Allocation{client: c, name: name, author: c.credentials.Self.Name}
}

// GetName returns the allocation's name.
func (a *Allocation) GetName() string { return a.name }

func (a *Allocation) resolveID(ctx context.Context, access Access) (cluster.AllocationID, error) {
	if a.version != nil && access == AccessWrite {
		return cluster.AllocationID{}, makeInvalidError("the handle for version %d is read-only", *a.version)
	}
	entry, err := a.client.resolveName(ctx, a.name)
	if err == nil && a.key != nil {
		err = a.client.control.AuthorizeKey(ctx, a.key, entry.ID, access)
	}
	return entry.ID, err
}

func (c *Client) resolveName(ctx context.Context, name string) (api.Allocation, error) {
	entry, err := c.control.ResolveAllocation(ctx, name)
	if errors.Is(err, api.ErrNotFound) {
		err = ErrAllocationNotFound
	}
	return entry, err
}

// runResolved calls action with the allocation's ID. If members answer that this ID is
// deleted, and the name now has another, it repeats action with that.
func (a *Allocation) runResolved(ctx context.Context, access Access, action func(cluster.AllocationID) error) error {
	id, err := a.resolveID(ctx, access)
	for err == nil {
		if err := action(id); !errors.Is(err, ErrAllocationNotFound) {
			return err
		}
		a.client.control.InvalidateAllocation(a.name)
		deletedID := id
		if id, err = a.resolveID(ctx, access); err == nil && id == deletedID {
			err = ErrAllocationNotFound
		}
	}
	return err
}

// snapshot is the result of a quorum read.
type snapshot struct {
	allocation cluster.AllocationID
	answer     *history.Answer
	// base is that of a write which began with the read.
	base baseVersion
	// data is the content of a file that is one inline blob, if it was requested.
	data []byte
	// isDataShared means that data is in the cache, and must not be modified.
	isDataShared bool
}

// readSnapshot returns an error only if there is no answer. The caller checks the answer's status.
func (a *Allocation) readSnapshot(ctx context.Context, access Access, options coordinator.ReadOptions) (result snapshot, err error) {
	if query := &options.Query; a.version != nil && (query.Kind == history.QueryFile || query.Kind == history.QueryList) {
		query.AtVersion, query.Version = true, *a.version
	}
	if err := options.Query.Validate(); err != nil {
		return snapshot{}, makeInvalidError("%v", err)
	}
	err = a.runResolved(ctx, access, func(id cluster.AllocationID) (err error) {
		result, err = a.client.readAllocation(ctx, id, options)
		return err
	})
	return result, err
}

func (c *Client) readAllocation(ctx context.Context, id cluster.AllocationID, options coordinator.ReadOptions) (snapshot, error) {
	defer quorumwait.RecordRead(ctx, time.Now())
	key := blobcache.Key{Allocation: id, Path: options.Query.Path}
	var cached blobcache.Blob
	if options.WithData {
		cached = c.cache.Get(key)
		options.CachedBlob = cached.ID
	}
	read, err := c.readQuorum(ctx, id, options)
	if err != nil {
		return snapshot{}, err
	}
	if read.Answer.Deleted {
		return snapshot{}, ErrAllocationNotFound
	}
	result := snapshot{allocation: id, answer: &read.Answer, base: baseVersion{id, read.BaseVersion}, data: read.Data}
	switch blob, isInline := read.Answer.GetInlineBlob(); {
	case !isInline || !options.WithData:
	case blob.ID == cached.ID:
		result.data, result.isDataShared = cached.Data, true
	case c.cache != nil:
		c.cache.Put(key, blobcache.Blob{ID: blob.ID, Data: read.Data})
		result.isDataShared = true
	}
	return result, nil
}

// runQuery returns an answer with StatusOK, or an error.
func (a *Allocation) runQuery(ctx context.Context, query history.Query) (*history.Answer, error) {
	return a.runRead(ctx, coordinator.ReadOptions{Query: query})
}

// runRead is runQuery with options.
func (a *Allocation) runRead(ctx context.Context, options coordinator.ReadOptions) (*history.Answer, error) {
	result, err := a.readSnapshot(ctx, AccessRead, options)
	if err != nil {
		return nil, err
	}
	return result.answer, convertStatus(result.answer.Status)
}

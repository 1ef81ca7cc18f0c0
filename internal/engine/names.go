package engine

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// ResolveID returns the ID that the name has now, if the handle permits access.
func (h *Handle) ResolveID(ctx context.Context, access api.Access) (cluster.AllocationID, error) {
	if err := h.checkWritable(); err != nil && access == api.AccessWrite {
		return cluster.AllocationID{}, err
	}
	entry, err := h.engine.ResolveName(ctx, h.name)
	if err == nil && h.key != nil {
		err = h.engine.control.AuthorizeKey(ctx, h.key, api.Permission{Allocation: entry.ID, Access: access, Scope: h.scope})
	}
	return entry.ID, err
}

// ResolveName returns the catalog entry of name, or ErrAllocationNotFound.
func (e *Engine) ResolveName(ctx context.Context, name string) (api.Allocation, error) {
	entry, err := e.control.ResolveAllocation(ctx, name)
	if errors.Is(err, api.ErrNotFound) {
		err = ErrAllocationNotFound
	}
	return entry, err
}

// runResolved calls action with the allocation's ID. If members answer that this ID is
// deleted, and the name now has another, it repeats action with that.
func (h *Handle) runResolved(ctx context.Context, access api.Access, action func(cluster.AllocationID) error) error {
	var deletedID *cluster.AllocationID
	for {
		id, err := h.ResolveID(ctx, access)
		if err != nil {
			return err
		}
		if deletedID != nil && id == *deletedID {
			return ErrAllocationNotFound
		}
		if err := action(id); !errors.Is(err, ErrAllocationNotFound) {
			return err
		}
		h.engine.control.InvalidateAllocation(h.name)
		deletedID = new(id)
	}
}

const (
	// namingTimeout bounds the wait for a write quorum. The members also copy the name from the controllers, within seconds.
	namingTimeout = time.Second
	// firstNamingTimeout bounds the wait for minNameHolders members.
	firstNamingTimeout  = 4 * time.Second
	namingRetryInterval = 100 * time.Millisecond
	// minNameHolders members include one of any DataCount, which the controllers hear before they deny a name.
	minNameHolders = cluster.MemberCount - cluster.DataCount + 1
)

// errNameNotStored is no success, because a loss of the controllers' disks would take the allocation with it.
var errNameNotStored = fmt.Errorf("%w: the controllers have created the allocation, but fewer than %d members have its name",
	wire.ErrOutcomeUnknown, minNameHolders)

// CompleteCreation precedes the acknowledgment of a new allocation. The controllers must still have it once the members do,
// because a recovery in between has heard those members without the name.
func (e *Engine) CompleteCreation(ctx context.Context, entry api.Allocation) error {
	return repeatNaming(ctx, func(ctx context.Context) error {
		if err := e.sendNameOnce(ctx, entry); err != nil {
			return err
		}
		if err := e.control.CheckAllocation(ctx, entry); err != nil {
			// The text alone is kept, because err would claim that nothing was applied.
			return fmt.Errorf("%w: the controllers have created the allocation, but do not confirm it: %s", wire.ErrOutcomeUnknown, err.Error())
		}
		return nil
	})
}

// sendNameToMembers returns once a write quorum has stored the name, or cannot. It fails if fewer than minNameHolders members have.
func (e *Engine) sendNameToMembers(ctx context.Context, entry api.Allocation) error {
	return repeatNaming(ctx, func(ctx context.Context) error { return e.sendNameOnce(ctx, entry) })
}

// ConfirmName precedes the answer that an allocation exists, because its creation may have ended before any member had the name.
func (e *Engine) ConfirmName(ctx context.Context, name string) error {
	entry, err := e.ResolveName(ctx, name)
	switch {
	case errors.Is(err, ErrAllocationNotFound), err == nil && entry.HasProvisionalName():
		return nil
	case err != nil:
		return err
	default:
		return e.sendNameToMembers(ctx, entry)
	}
}

// repeatNaming calls send until it succeeds, for up to firstNamingTimeout. Members refuse while they wait for a hung controller.
func repeatNaming(ctx context.Context, send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, firstNamingTimeout)
	defer cancel()
	err := send(ctx)
	for err != nil && wait.Sleep(ctx, namingRetryInterval) {
		err = send(ctx)
	}
	return err
}

func (e *Engine) sendNameOnce(ctx context.Context, entry api.Allocation) error {
	if e.control.LoadGroupOf(ctx, entry.ID) != nil {
		return errNameNotStored
	}
	group := e.control.GetGroup(entry.ID.Group)
	if group == nil {
		return errNameNotStored
	}
	request := &wire.NameAllocation{
		Allocation: entry.ID, Name: entry.Name, CreatedAt: entry.CreatedAt.UnixMilli(), PredecessorSerial: entry.PredecessorSerial,
	}
	results := make(chan error, cluster.MemberCount)
	for _, member := range group.Members {
		reply := new(wire.StatusReply)
		e.nodes.Call(member.Node, wire.ClassForeground, request, reply, func(err error) {
			results <- wire.GetReplyError(reply.Status, err)
		})
	}
	failure := errNameNotStored
	var quorumTimeout <-chan time.Time
	for answerCount, storedCount := 0, 0; answerCount < cluster.MemberCount && storedCount < cluster.WriteQuorum; answerCount++ {
		select {
		case err := <-results:
			if err != nil {
				continue
			}
			if storedCount++; storedCount == minNameHolders {
				failure, quorumTimeout = nil, time.After(namingTimeout)
			}
		case <-quorumTimeout:
			return nil
		case <-ctx.Done():
			return failure
		}
	}
	return failure
}

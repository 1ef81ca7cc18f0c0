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
		err = h.engine.control.AuthorizeKey(ctx, h.key, entry.ID, access)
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
	// firstNamingTimeout bounds the wait for any member.
	firstNamingTimeout  = 4 * time.Second
	namingRetryInterval = 100 * time.Millisecond
)

// errNameNotStored is no success, because a loss of the controllers' disks would take the allocation with it.
var errNameNotStored = fmt.Errorf("%w: the controllers have created the allocation, but no node has its name", wire.ErrOutcomeUnknown)

// SendNameToMembers returns once a write quorum has stored the name, or cannot. It fails if no member has.
func (e *Engine) SendNameToMembers(ctx context.Context, entry api.Allocation) error {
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
		return e.SendNameToMembers(ctx, entry)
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
			if storedCount++; storedCount == 1 {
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

package engine

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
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
		err = h.authorizeKey(ctx, h.key, entry.ID, access)
	}
	return entry.ID, err
}

// ExpectWrite takes the ballot in the background, or connects to the allocation's home, so that a write which follows soon needs neither.
func (e *Engine) ExpectWrite(id cluster.AllocationID) { e.router.ExpectWrite(id) }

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
	// namingTimeout bounds the wait for members that are down or refuse, as they do while they wait for a hung controller.
	namingTimeout = 4 * time.Second
	// slowNamingTimeout bounds the wait for members that answer pings, and have yet to store the name.
	slowNamingTimeout = 20 * time.Second
	// maxNamingSilence is how long such a member may answer no ping, as on a busy machine.
	maxNamingSilence    = 3 * time.Second
	namingRetryInterval = 100 * time.Millisecond
)

// errNameNotStored is no success, because a recovery of the controllers could then end without a member that has the name.
var errNameNotStored = fmt.Errorf("%w: the controllers have created the allocation, but fewer than %d members have its name",
	wire.ErrOutcomeUnknown, cluster.WriteQuorum)

// SendNameToMembers returns once a write quorum has stored the name.
func (e *Engine) SendNameToMembers(ctx context.Context, entry api.Allocation) error {
	request := &wire.NameAllocation{
		Allocation: entry.ID, Name: entry.Name, CreatedAt: entry.CreatedAt.UnixMilli(), PredecessorSerial: entry.PredecessorSerial,
	}
	if e.control.LoadCreatedGroup(ctx, entry) != nil {
		return errNameNotStored
	}
	return collectNameHolders(ctx, func(slot cluster.Slot, done func(error)) (getHealth func() wire.Health) {
		group := e.control.GetGroup(entry.ID.Group)
		if group == nil {
			done(errNameNotStored)
			return nil
		}
		id, reply := group.Members[slot].Node, new(wire.StatusReply)
		e.nodes.Call(id, wire.ClassForeground, request, reply, func(err error) { done(wire.GetReplyError(reply.Status, err)) })
		return func() wire.Health {
			if node := e.control.GetMap().Nodes[id]; node == nil || !node.Up {
				return wire.HealthDown
			}
			return e.nodes.GetHealth(id)
		}
	})
}

// ConfirmName precedes the answer that an allocation exists, because its creation may have ended before enough members had the name.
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

// nameSender sends the name to one slot, and calls done once. getHealth may be nil.
type nameSender func(slot cluster.Slot, done func(error)) (getHealth func() wire.Health)

type pendingNaming struct {
	getHealth func() wire.Health
	// responsiveAt is the last time at which the member was neither silent nor down, or zero.
	responsiveAt time.Time
}

// collectNameHolders repeats each slot's request on its own, so that a silent member delays no other.
func collectNameHolders(ctx context.Context, send nameSender) error {
	type answer struct {
		slot cluster.Slot
		err  error
	}
	ctx, cancel := context.WithTimeout(ctx, slowNamingTimeout)
	defer cancel()
	startTime, ticker := time.Now(), time.NewTicker(namingRetryInterval)
	defer ticker.Stop()
	// Each slot has at most one request, so done never blocks.
	answers, pending, isStored := make(chan answer, cluster.MemberCount), map[cluster.Slot]*pendingNaming{}, map[cluster.Slot]bool{}
	for isRetryDue := true; len(isStored) < cluster.WriteQuorum; {
		isLate := time.Since(startTime) >= namingTimeout
		for slot := range cluster.Slot(cluster.MemberCount) {
			if _, isPending := pending[slot]; isRetryDue && !isPending && !isStored[slot] && !isLate {
				pending[slot] = &pendingNaming{getHealth: send(slot, func(err error) { answers <- answer{slot, err} })}
			}
		}
		if responsiveCount := pollResponsiveMembers(pending); isLate && len(isStored)+responsiveCount < cluster.WriteQuorum {
			return errNameNotStored
		}
		select {
		case received := <-answers:
			if delete(pending, received.slot); received.err == nil {
				isStored[received.slot] = true
			}
			isRetryDue = false
		case <-ticker.C:
			isRetryDue = true
		case <-ctx.Done():
			return errNameNotStored
		}
	}
	return nil
}

// pollResponsiveMembers updates responsiveAt, and counts the members whose answers are worth a longer wait.
func pollResponsiveMembers(pending map[cluster.Slot]*pendingNaming) (count int) {
	for _, naming := range pending {
		if naming.getHealth != nil && naming.getHealth() < wire.HealthSilent {
			naming.responsiveAt = time.Now()
		}
		if time.Since(naming.responsiveAt) < maxNamingSilence {
			count++
		}
	}
	return count
}

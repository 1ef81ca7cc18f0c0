package engine

import (
	"context"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// PinFiles returns once a write quorum of the allocation id keeps the files from being released for wire.PinLifetime.
func (h *Handle) PinFiles(ctx context.Context, id cluster.AllocationID, pins history.FilePins) error {
	for page := range slices.Chunk(pins, history.MaxFilePins) {
		if err := h.sendPins(ctx, &wire.PinFiles{Allocation: id, Pins: page}); err != nil {
			return err
		}
	}
	return nil
}

func (h *Handle) sendPins(ctx context.Context, request *wire.PinFiles) error {
	env := h.engine.env
	group := env.Directory.GetGroup(request.Allocation.Group)
	if group == nil {
		return fmt.Errorf("%w: the map lacks group %d", ErrUnavailable, request.Allocation.Group)
	}
	results := make(chan error, cluster.MemberCount)
	for _, member := range group.Members {
		reply := new(wire.StatusReply)
		env.Transport.Call(member.Node, wire.ClassForeground, request, reply, func(err error) {
			if err == nil && reply.Status != wire.StatusOK {
				err = fmt.Errorf("node %d replied with the status %v", member.Node, reply.Status)
			}
			results <- err
		})
	}
	for successCount, failureCount := 0, 0; successCount < cluster.WriteQuorum; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-results:
			if err == nil {
				successCount++
			} else if failureCount++; failureCount > cluster.MemberCount-cluster.WriteQuorum {
				return fmt.Errorf("%w: %d members did not store the pins: %w", ErrUnavailable, failureCount, err)
			}
		}
	}
	return nil
}

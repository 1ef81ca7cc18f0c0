package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// releaseChecker obtains the evidence for erasing data of a group that the node has left.
type releaseChecker struct {
	server  *server
	verdict *api.GroupVerdict
	// members reaches the verdict's nodes, which the node's map need not have.
	members *rpc.Pool[cluster.NodeID]
	// acceptsUnprovenRollback is that of rebuild.Release.
	acceptsUnprovenRollback bool
}

func (s *server) newReleaseChecker(verdict *api.GroupVerdict) *releaseChecker {
	resolve := func(id cluster.NodeID) (string, *tls.Config, error) {
		for _, node := range verdict.Nodes {
			if node != nil && node.ID == id && node.State != cluster.NodeRemoved {
				return node.Address, s.credentials.NewNodeClientConfig(id), nil
			}
		}
		return "", nil, fmt.Errorf("node ID %d is removed", id)
	}
	members := rpc.NewPool(rpc.PoolConfig[cluster.NodeID]{Resolve: resolve, Logger: s.config.Logger})
	return &releaseChecker{server: s, verdict: verdict, members: members}
}

func (c *releaseChecker) close() { c.members.Close() }

// checkReplica is checkRelease for each slot of which a stored replica has fragments.
func (c *releaseChecker) checkReplica(ctx context.Context, allocation cluster.AllocationID, header *replica.Header) error {
	if header.State.Deleted || (header.State.Head.Version == 0 && len(header.TailWithoutFragments) == 0) {
		return nil
	}
	store := c.server.disk.store
	for slot := range (replica.LoadEarlierSlots(store, allocation) | 1<<header.Slot).All() {
		release := rebuild.Release{Allocation: allocation, Slot: slot, Committed: inventory.Summarize(header).Committed, Store: store}
		release.HasTail, release.CertifiedVersion = len(header.TailWithoutFragments) > 0, header.Certificate.Version
		release.AcceptsUnprovenRollback = c.acceptsUnprovenRollback
		if err := c.checkRelease(ctx, release); err != nil {
			return err
		}
	}
	return nil
}

// checkRelease returns nil if the allocation is deleted, an admin has discarded the data, or the group's members have it.
func (c *releaseChecker) checkRelease(ctx context.Context, release rebuild.Release) error {
	if c.verdict.IsDiscarded || slices.Contains(c.verdict.DeletedAllocations, release.Allocation) {
		return ctx.Err()
	}
	if c.verdict.Group == nil {
		return fmt.Errorf("%w: the group of allocation %v is deleted, but the allocation is not", rebuild.ErrHistoryUnknown, release.Allocation)
	}
	release.Transport, release.Group = gatedTransport{c.members, &c.server.gate}, c.verdict.Group
	return awaitCallback(ctx, release.Check)
}

// awaitCallback calls start, and returns the error that it passes to done, or that of ctx.
func awaitCallback(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

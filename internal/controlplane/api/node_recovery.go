package api

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
)

// catalogPageSize keeps one submission well below the size of the controllers' largest transaction.
const catalogPageSize = 2000

// recordDelta runs before the delta's map is published, so a node never votes or erases on a map that a crash makes it forget.
func (n *NodeClient) recordDelta(delta *MapDelta) {
	if n.keeper.RecordDelta(delta) {
		n.keeper.Store()
	} else {
		wait.SendSignal(n.recordChanged)
	}
	n.shards.recordDelta(delta.ForNode)
	n.catalogDigests.Store(&delta.ForNode.CatalogDigests)
	wait.SendSignal(n.catalogDigestsChanged)
}

// storeRecords runs beside the heartbeat, which a slow disk must not delay.
func (n *NodeClient) storeRecords() {
	for wait.ReceiveSignal(n.lifetime, n.recordChanged) {
		n.keeper.Store()
	}
	// Close may overtake the last signal.
	n.keeper.Store()
}

// callWithRecords repeats send after it has submitted the node's records, for as long as the controllers ask for them.
func (n *NodeClient) callWithRecords(ctx context.Context, send func() error) error {
	for {
		err := send()
		if !errors.Is(err, ErrRecordsRequired) {
			return err
		}
		n.logger.Info("the controllers are verifying or recovering their state; sending them this node's records")
		if err := n.submitRecords(ctx); err != nil {
			return err
		}
	}
}

// submitRecords sends the groups first, because the controllers accept the catalog entries only of a group that they know.
func (n *NodeClient) submitRecords(ctx context.Context) error {
	submission := RecordSubmission{
		RecoveryRecord: n.keeper.CopyRecord(), DiskID: n.diskID, IsEmptyDisk: n.isEmptyDisk, ControllerCount: len(n.transport.addresses),
	}
	if n.incarnation != 0 {
		submission.Running = &DiskPosition{DiskID: n.diskID, Incarnation: n.incarnation, Position: n.position.Load()}
	}
	reply, err := callUntilAnswered(ctx, n.transport, n.logger, SubmitRecordsEndpoint, &submission)
	if errors.Is(err, ErrCertificateReplaced) && submission.Progress.PrecedesFirstGroup() {
		// The next certificate may have the same ID, and so keep this store. These records would have that one withdrawn too.
		n.shards.forgetShards()
		n.keeper.forgetHistory()
	}
	if err != nil {
		return err
	}
	if err := n.submitShards(ctx, reply.ForNode.ShardDigests); err != nil {
		return err
	}
	if n.listCatalog != nil {
		entries, digests := n.listCatalog(), map[cluster.GroupID]uint64{}
		for _, entry := range entries {
			digests[entry.ID.Group] ^= entry.GetFingerprint()
		}
		submission.CatalogGroups = slices.Sorted(maps.Keys(digests))
		// Heartbeats wait meanwhile, so the node omits the groups that the controllers have as it does.
		knownDigests := reply.ForNode.CatalogDigests
		isKnown := func(entry CatalogEntry) bool { return knownDigests[entry.ID.Group] == digests[entry.ID.Group] }
		if err := n.SubmitCatalog(ctx, slices.DeleteFunc(slices.Clone(entries), isKnown)); err != nil {
			return err
		}
	}
	submission.IsComplete = true
	delta, err := callUntilAnswered(ctx, n.transport, n.logger, SubmitRecordsEndpoint, &submission)
	if err != nil {
		return err
	}
	n.applyDelta(delta)
	return nil
}

// SubmitCatalog gives the controllers entries that they may lack. It waits for them until ctx ends.
func (n *NodeClient) SubmitCatalog(ctx context.Context, entries []CatalogEntry) error {
	for page := range slices.Chunk(entries, catalogPageSize) {
		if _, err := callUntilAnswered(ctx, n.transport, n.logger, SubmitCatalogEndpoint, &page); err != nil {
			return err
		}
	}
	return nil
}

// ScanCatalog iterates over the allocations and tombstones of one of the node's groups. It ends after an error.
func (n *NodeClient) ScanCatalog(ctx context.Context, group cluster.GroupID) iter.Seq2[CatalogEntry, error] {
	return scanPages("", func(after string) (*Page[CatalogEntry], error) {
		return call(ctx, n.transport, ListCatalogEndpoint, &CatalogQuery{Group: group, After: after})
	})
}

// WatchCatalogDigests returns the last NodeDelta.CatalogDigests, and a channel that signals later ones to one receiver.
func (n *NodeClient) WatchCatalogDigests() (map[cluster.GroupID]uint64, <-chan struct{}) {
	return *n.catalogDigests.Load(), n.catalogDigestsChanged
}

// ListRecordedGroups returns the groups that the node is in by their latest records, which it keeps after they have left its map.
func (n *NodeClient) ListRecordedGroups() []cluster.GroupID {
	return n.keeper.listGroupsWith(cluster.NodeID(n.credentials.Self.ID))
}

// LookUpGroup asks about a group that is not in the node's map, and stores the answer.
func (n *NodeClient) LookUpGroup(ctx context.Context, id cluster.GroupID) (*GroupVerdict, error) {
	verdict, err := call(ctx, n.transport, LookUpGroupEndpoint, n.keeper.MakeGroupQuery(id))
	if err != nil {
		return nil, err
	}
	// The recovery record must have a position that covers the verdict.
	if err := n.Refresh(ctx); err != nil {
		return nil, err
	}
	n.keeper.RecordVerdict(id, verdict)
	return verdict, nil
}

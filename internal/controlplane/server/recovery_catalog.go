package server

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// listCatalog serves a node's copy of the names and tombstones of one group.
func (c *controller) listCatalog(_ context.Context, from caller, query *api.CatalogQuery) (*api.Page[api.CatalogEntry], error) {
	var entries []api.CatalogEntry
	err := etcdmember.ReadState(c.mirror, func(s *state.State) error {
		for _, record := range s.AllocationsByGroup[query.Group] {
			entries = append(entries, record.MakeCatalogEntry())
		}
		for id := range s.Tombstones[query.Group] {
			entries = append(entries, api.CatalogEntry{Allocation: api.Allocation{ID: id}, IsDeleted: true})
		}
		return checkNodeIsInGroup(s, from, query.Group)
	})
	if err != nil {
		return nil, err
	}
	getCursor := func(entry api.CatalogEntry) string { return hex.EncodeToString(entry.ID.AppendKey(nil)) }
	entries = slices.DeleteFunc(entries, func(entry api.CatalogEntry) bool { return getCursor(entry) <= query.After })
	slices.SortFunc(entries, func(a, b api.CatalogEntry) int { return a.ID.Compare(b.ID) })
	return collectPage(slices.Values(entries), 0, getCursor), nil
}

// mergeCatalog adds the allocations and tombstones that a node has and the state lacks. Only a group's nodes speak for it.
func (c *controller) mergeCatalog(ctx context.Context, from caller, entries *[]api.CatalogEntry) (*api.Empty, error) {
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error {
		if !recovery.PrecedesSubmission(t, from.Peer) {
			recovery.MergeCatalog(t, cluster.NodeID(from.ID), *entries)
		}
		return nil
	})
}

func (c *controller) adoptAllocation(ctx context.Context, _ caller, request *api.AllocationAdoption) (*api.Empty, error) {
	if err := api.ValidateAllocationName(request.Name); err != nil {
		return nil, err
	}
	var adopted api.CatalogEntry
	var overruled []api.CatalogEntry
	err := c.writer.Write(ctx, func(t *state.Transaction) error {
		stored, holder := t.Allocations.Get(request.ProvisionalName), t.Allocations.Get(request.Name)
		switch {
		case holder != nil && api.MakeProvisionalName(holder.ID) == request.ProvisionalName:
			adopted = holder.MakeCatalogEntry()
			return nil // The request is a repetition.
		case stored == nil:
			return api.NewError(api.ErrNotFound, "allocation %.80q", request.ProvisionalName)
		case !stored.HasProvisionalName():
			return api.NewError(api.ErrInvalidArgument, "allocation %q has no provisional name, which starts with recovered-", stored.Name)
		case holder != nil:
			return api.NewError(api.ErrAlreadyExists, "allocation %q", request.Name)
		}
		overruled = recovery.AdoptAllocation(t, stored, request.Name)
		adopted = t.Allocations.Get(request.Name).MakeCatalogEntry()
		return nil
	})
	if err != nil {
		return nil, err
	}
	// A claimant whose members miss the adoption only makes a recovery ask the admin again.
	for _, entry := range overruled {
		c.sendCatalogEntry(ctx, entry)
	}
	if err := c.checkRecorderCount(c.sendCatalogEntry(ctx, adopted), cluster.WriteQuorum); err != nil {
		return nil, err
	}
	return &api.Empty{}, c.syncCatalog(ctx)
}

// sendCatalogEntry returns how many members have synced entry, and waits for no more than a write quorum.
// By themselves they copy the catalog only seconds after a change.
func (c *controller) sendCatalogEntry(ctx context.Context, entry api.CatalogEntry) (syncedCount int) {
	// A node drops the requests that exceed its queue.
	mutex := &c.syncRounds.entryMutexes[entry.ID.Serial%uint64(len(c.syncRounds.entryMutexes))]
	mutex.Lock()
	defer mutex.Unlock()
	requests := map[cluster.NodeID]*api.ReportRequest{}
	c.mirror.Mutex.RLock()
	for _, id := range listEntryRecorders(c.mirror.State, entry.ID.Group) {
		if c.mayRecord(c.mirror.State, id) {
			requests[id] = &api.ReportRequest{IsRepairOnly: true, CatalogEntry: &entry}
		}
	}
	c.mirror.Mutex.RUnlock()
	for _, report := range c.health.Reports.CollectFirstReports(ctx, requests, cluster.WriteQuorum).Reports {
		if !report.LacksCatalogEntry {
			syncedCount++
		}
	}
	return syncedCount
}

// listEntryRecorders omits the members of the format 3 release, which answer a request with a CatalogEntry and ignore that.
func listEntryRecorders(s *state.State, id cluster.GroupID) (ids []cluster.NodeID) {
	for _, member := range cmp.Or(s.Groups[id], new(cluster.Group)).Members {
		if member.Node != 0 && s.Nodes[member.Node].Build.MaxVersion >= 4 {
			ids = append(ids, member.Node)
		}
	}
	return ids
}

// sendGroupDeletion returns once the running nodes have synced the deletion of a lost group. The state no longer has its members.
// By themselves they ask for the verdict only later.
func (c *controller) sendGroupDeletion(ctx context.Context, deleted *state.DeletedGroup) error {
	if err := c.waitForRecorders(etcdmember.ReadState(c.mirror, func(s *state.State) int { return len(s.Nodes) })); err != nil {
		return err
	}
	requests := etcdmember.ReadState(c.mirror, c.listSyncRequests)
	for _, request := range requests {
		request.DeletedGroup, request.DeletedLineage = deleted.ID, deleted.Lineage
	}
	c.health.Reports.CollectReports(ctx, requests)
	return nil
}

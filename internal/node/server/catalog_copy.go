package server

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// catalogWriteLength bounds the entries of one write.
const catalogWriteLength = 1024

var catalogPrefix = append([]byte{byte(kv.SpaceNode)}, "allocation/"...)

// catalogCopy keeps the names and tombstones of the allocations in the node's groups, for a recovery of the controllers.
type catalogCopy struct {
	store kv.Store
	// mutex orders the writes, and guards digests.
	mutex sync.Mutex
	// digests has the groups that have been compared with the controllers since the start.
	digests map[cluster.GroupID]uint64
}

func newCatalogCopy(store kv.Store) *catalogCopy {
	return &catalogCopy{store: store, digests: map[cluster.GroupID]uint64{}}
}

func makeCatalogKey(id cluster.AllocationID) []byte { return id.AppendKey(slices.Clone(catalogPrefix)) }

// readStoredEntries reads the entries of group, or of all groups if it is 0.
func readStoredEntries(reader kv.Reader, group cluster.GroupID) map[cluster.AllocationID]api.CatalogEntry {
	prefix, entries := catalogPrefix, map[cluster.AllocationID]api.CatalogEntry{}
	if group != 0 {
		prefix = binary.BigEndian.AppendUint32(slices.Clone(prefix), uint32(group))
	}
	for _, value := range kv.ScanPrefix(reader, prefix) {
		entry := decodeCatalogEntry(value)
		entries[entry.ID] = entry
	}
	return entries
}

// readEntries is readStoredEntries with what the replicas prove: that an allocation exists, or that its deletion is committed.
func (c *catalogCopy) readEntries(group cluster.GroupID) map[cluster.AllocationID]api.CatalogEntry {
	snapshot := c.store.NewSnapshot()
	defer snapshot.Close()
	entries := readStoredEntries(snapshot, group)
	for id, header := range replica.ScanReplicas(snapshot, group) {
		_, isStored := entries[id]
		hasHistory := header.State.Head.Version > 0 || len(header.TailWithoutFragments) > 0
		if header.State.Deleted || (hasHistory && !isStored) {
			entries[id] = api.CatalogEntry{Allocation: api.Allocation{ID: id}, IsDeleted: header.State.Deleted}
		}
		if entry := entries[id]; header.State.IsDataAllocation() && !entry.IsDeleted {
			entry.Name = api.MakeDataName(header.State.Spread.Owner, id)
			entries[id] = entry
		}
	}
	return entries
}

func (c *catalogCopy) listAllEntries() []api.CatalogEntry {
	return slices.Collect(maps.Values(c.readEntries(0)))
}

// updateGroup stores the changes that update makes to the group's entries.
func (c *catalogCopy) updateGroup(group cluster.GroupID, update func(entries map[cluster.AllocationID]api.CatalogEntry)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	snapshot := c.store.NewSnapshot()
	stored := readStoredEntries(snapshot, group)
	snapshot.Close()
	updated := maps.Clone(stored)
	update(updated)
	var mutations []kv.Mutation
	for id := range stored {
		if _, isKept := updated[id]; !isKept {
			mutations = append(mutations, kv.Mutation{Key: makeCatalogKey(id)})
		}
	}
	c.digests[group] = 0
	for id, entry := range updated {
		c.digests[group] ^= entry.GetFingerprint()
		if previous, isStored := stored[id]; !isStored || previous.GetFingerprint() != entry.GetFingerprint() {
			mutations = append(mutations, encodeCatalogEntry(entry))
		}
	}
	for page := range slices.Chunk(mutations, catalogWriteLength) {
		c.store.Write(page)
	}
}

func decodeCatalogEntry(value []byte) (entry api.CatalogEntry) {
	if err := json.Unmarshal(value, &entry); err != nil {
		panic(fmt.Sprintf("stored catalog entry %q: %v", value, err)) // The store has verified its checksum.
	}
	return entry
}

func encodeCatalogEntry(entry api.CatalogEntry) kv.Mutation {
	value, _ := json.Marshal(entry) // The time was decoded from JSON or from Unix milliseconds.
	return kv.Mutation{Key: makeCatalogKey(entry.ID), Value: value}
}

// addEntry replaces only an entry that it supersedes, because a known allocation may be deleted or renamed by now.
func (c *catalogCopy) addEntry(entry api.CatalogEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	digestChange := entry.GetFingerprint()
	if value := c.store.Get(makeCatalogKey(entry.ID)); value != nil {
		stored := decodeCatalogEntry(value)
		if !entry.Supersedes(&stored) {
			return
		}
		digestChange ^= stored.GetFingerprint()
	}
	if digest, isCompared := c.digests[entry.ID.Group]; isCompared {
		c.digests[entry.ID.Group] = digest ^ digestChange
	}
	c.store.Write([]kv.Mutation{encodeCatalogEntry(entry)})
}

// storeEntry calls done once the entry is durable, also if an earlier call has written it. The sync covers the group's record too.
func (c *catalogCopy) storeEntry(entry api.CatalogEntry, done func()) {
	c.addEntry(entry)
	c.store.AfterSync(c.store.Write(nil), done)
}

// eraseGroup follows the erasure of the group's replicas.
func (c *catalogCopy) eraseGroup(group cluster.GroupID) {
	c.updateGroup(group, func(entries map[cluster.AllocationID]api.CatalogEntry) { clear(entries) })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.digests, group)
}

func (c *catalogCopy) getDigest(group cluster.GroupID) (digest uint64, isCompared bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	digest, isCompared = c.digests[group]
	return digest, isCompared
}

// synchronizeGroup gives the controllers the entries that they lack, and then stores theirs. Absence on either side never deletes.
func (c *catalogCopy) synchronizeGroup(ctx context.Context, client *api.NodeClient, group cluster.GroupID) error {
	// The local entries are read first, so that the listing has each that the controllers know.
	unknown, listed := c.readEntries(group), map[cluster.AllocationID]api.CatalogEntry{}
	for entry, err := range client.ScanCatalog(ctx, group) {
		if err != nil {
			return err
		}
		own, isOwn := unknown[entry.ID]
		isOwnLater := own.Supersedes(&entry)
		isNameNew := entry.HasProvisionalName() && own.Name != "" && own.Name != entry.Name
		if !isOwn || (!isOwnLater && !isNameNew) {
			delete(unknown, entry.ID)
		}
		if !isOwnLater {
			listed[entry.ID] = entry
		}
	}
	if err := client.SubmitCatalog(ctx, slices.Collect(maps.Values(unknown))); err != nil {
		return err
	}
	c.updateGroup(group, func(entries map[cluster.AllocationID]api.CatalogEntry) {
		for id, entry := range listed {
			// The controllers may have sent a later entry since the listing.
			if stored := entries[id]; !stored.Supersedes(&entry) {
				entries[id] = entry
			}
		}
	})
	return nil
}

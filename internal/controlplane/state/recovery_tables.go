package state

import (
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// The tables with which the controllers recognize and merge another history. No record of them is ever deleted.
const (
	branchTable       = "branch"
	receiptTable      = "witness"
	tombstoneTable    = "tombstone"
	deletedGroupTable = "deleted-group"
	replacedKeyTable  = "replaced-key"
)

// Receipt says that a node has submitted all its records.
type Receipt struct {
	Node cluster.NodeID `json:"node"`
	// RecoverySerial identifies the recovery that got them.
	RecoverySerial uint64 `json:"recovery_serial"`
	DiskID         uint64 `json:"disk_id,omitempty"`
	IsEmptyDisk    bool   `json:"is_empty_disk,omitempty"`
	// Groups has the groups of which the node had a record or data. It had no occasion to learn of a record from UnseenSerial on.
	Groups       []cluster.GroupID `json:"groups,omitempty"`
	UnseenSerial uint64            `json:"unseen_serial,omitempty"`
	// UnrecordedGroups has the groups of which it had only data, from a part of release 0.1.0's history that the state lacks.
	UnrecordedGroups []cluster.GroupID `json:"unrecorded_groups,omitempty"`
	// DemotedGroups has the unconfirmed groups in which its own record has ended its vote.
	DemotedGroups []cluster.GroupID `json:"demoted_groups,omitempty"`
}

// tombstoneRecord has no Name if the state never had the allocation, or an earlier release deleted it.
type tombstoneRecord struct {
	cluster.AllocationID
	Name string `json:"name,omitempty"`
}

// DeletedGroup is the tombstone of a group.
type DeletedGroup struct {
	ID      cluster.GroupID `json:"id"`
	Lineage uint64          `json:"lineage,omitempty"`
}

// UnmarshalJSON also accepts the bare ID that format 2 stored.
func (g *DeletedGroup) UnmarshalJSON(encoded []byte) error {
	if json.Unmarshal(encoded, &g.ID) == nil {
		return nil
	}
	type fields DeletedGroup
	return json.Unmarshal(encoded, (*fields)(g))
}

// recoveryTables is a part of state.
type recoveryTables struct {
	Branches      map[uint64]*BranchRecord
	Receipts      map[cluster.NodeID]*Receipt
	Tombstones    index[cluster.GroupID, cluster.AllocationID, *tombstoneRecord]
	DeletedGroups map[cluster.GroupID]*DeletedGroup
	// deletedSerials has the highest serial among the tombstones of each name.
	deletedSerials map[string]uint64
	// displacedIDs has, by OriginalName, every allocation that has had a provisional name.
	displacedIDs index[string, cluster.AllocationID, bool]
	// CatalogDigests has the values of api.NodeDelta.CatalogDigests.
	CatalogDigests map[cluster.GroupID]uint64
	// ProvisionalAllocations is the subset of the allocations that have a provisional name.
	ProvisionalAllocations map[cluster.AllocationID]*AllocationRecord
}

func newRecoveryTables() recoveryTables {
	return recoveryTables{
		Branches: map[uint64]*BranchRecord{}, Receipts: map[cluster.NodeID]*Receipt{},
		Tombstones:    index[cluster.GroupID, cluster.AllocationID, *tombstoneRecord]{},
		DeletedGroups: map[cluster.GroupID]*DeletedGroup{}, CatalogDigests: map[cluster.GroupID]uint64{},
		ProvisionalAllocations: map[cluster.AllocationID]*AllocationRecord{}, deletedSerials: map[string]uint64{},
		displacedIDs: index[string, cluster.AllocationID, bool]{},
	}
}

// recoveryOverlays is a part of transaction.
type recoveryOverlays struct {
	Branches      overlay[uint64, BranchRecord]
	Receipts      overlay[cluster.NodeID, Receipt]
	Tombstones    overlay[cluster.AllocationID, tombstoneRecord]
	DeletedGroups overlay[cluster.GroupID, DeletedGroup]
	// ReplacedKeys has certificates that a lost change replaced, by public key in hexadecimal. The others are in their name's record.
	ReplacedKeys overlay[string, []byte]
	// assignedNames has the names that this transaction has given to recovered allocations.
	assignedNames map[cluster.AllocationID]string
	// displacedIDs adds to that of the base.
	displacedIDs index[string, cluster.AllocationID, bool]
}

func newRecoveryOverlays(t *Transaction) recoveryOverlays {
	getTombstone := func(id cluster.AllocationID) *tombstoneRecord { return t.Base.Tombstones[id.Group][id] }
	return recoveryOverlays{
		Branches:      newOverlay(t, branchTable, newMapGetter(t.Base.Branches)),
		Receipts:      newOverlay(t, receiptTable, newMapGetter(t.Base.Receipts)),
		Tombstones:    newOverlay(t, tombstoneTable, getTombstone),
		DeletedGroups: newOverlay(t, deletedGroupTable, newMapGetter(t.Base.DeletedGroups)),
		ReplacedKeys:  newOverlay(t, replacedKeyTable, func(string) *[]byte { return nil }),
		assignedNames: map[cluster.AllocationID]string{},
		displacedIDs:  index[string, cluster.AllocationID, bool]{},
	}
}

func (s *State) applyRecoveryRecord(table, name string, value []byte) error {
	switch table {
	case branchTable:
		id, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			return err
		}
		return DecodeRecord(value, func(record *BranchRecord) { s.Branches[id] = record })
	case receiptTable:
		return DecodeRecord(value, func(record *Receipt) { s.Receipts[record.Node] = record })
	case tombstoneTable:
		return DecodeRecord(value, s.applyTombstone)
	case deletedGroupTable:
		return DecodeRecord(value, func(record *DeletedGroup) { s.DeletedGroups[record.ID] = record })
	case replacedKeyTable:
		return DecodeRecord(value, func(key *[]byte) { s.ApplyReplacedKey(*key) })
	default:
		return fmt.Errorf("table %q is unknown", table)
	}
}

func (s *State) applyTombstone(record *tombstoneRecord) {
	if id := record.AllocationID; s.Tombstones[id.Group][id] == nil {
		s.Tombstones.insert(id.Group, id, record)
		s.toggleCatalogDigest(api.CatalogEntry{Allocation: api.Allocation{ID: id}})
	}
	s.deletedSerials[record.Name] = max(s.deletedSerials[record.Name], record.Serial)
}

// toggleCatalogDigest adds an entry to its group's digest, or removes one that is in it.
func (s *State) toggleCatalogDigest(entry api.CatalogEntry) {
	s.CatalogDigests[entry.ID.Group] ^= entry.GetFingerprint()
}

// ListCatalogDigests returns the digest of each group of node.
func (s *State) ListCatalogDigests(node cluster.NodeID) map[cluster.GroupID]uint64 {
	digests := map[cluster.GroupID]uint64{}
	for id := range s.GroupsByNode[node] {
		digests[id] = s.CatalogDigests[id]
	}
	return digests
}

// GetReceipt returns nil unless the node has submitted its records to the last recovery.
func (s *State) GetReceipt(id cluster.NodeID) *Receipt {
	if record := s.Receipts[id]; record != nil && record.RecoverySerial == s.Header.GetRecoverySerial() {
		return record
	}
	return nil
}

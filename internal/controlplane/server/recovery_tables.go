package server

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// The tables with which the controllers recognize and merge another history. No record of them is ever deleted.
const (
	branchTable       = "branch"
	witnessTable      = "witness"
	tombstoneTable    = "tombstone"
	deletedGroupTable = "deleted-group"
	replacedKeyTable  = "replaced-key"
)

// witnessRecord says that a node has submitted all its records.
type witnessRecord struct {
	Node cluster.NodeID `json:"node"`
	// RecoverySerial identifies the recovery that got them.
	RecoverySerial uint64 `json:"recovery_serial"`
	IsEmptyDisk    bool   `json:"is_empty_disk,omitempty"`
	// Groups has the groups of which the node had a record or data. It had no occasion to learn of a record from UnseenSerial on.
	Groups       []cluster.GroupID `json:"groups,omitempty"`
	UnseenSerial uint64            `json:"unseen_serial,omitempty"`
	// UnrecordedGroups has the groups of which it had only data, from a part of release 0.1.0's history that the state lacks.
	UnrecordedGroups []cluster.GroupID `json:"unrecorded_groups,omitempty"`
}

func (t *transaction) newWitnessRecord(node cluster.NodeID, submission *api.WitnessSubmission) witnessRecord {
	progress := submission.Progress
	record := witnessRecord{
		Node: node, RecoverySerial: t.header.getRecoverySerial(), IsEmptyDisk: submission.IsEmptyDisk || t.hasStartedEmpty(node, progress),
		Groups: slices.Sorted(maps.Keys(submission.Topology.Groups)), UnseenSerial: progress.Position.ChangeSerial + 1,
	}
	unrecorded := slices.DeleteFunc(slices.Clone(submission.CatalogGroups), func(id cluster.GroupID) bool {
		return submission.Topology.Groups[id] != nil
	})
	// Release 0.1.0 stored a serial, but neither a branch nor records. So its disks cannot name the changes that the state lacks.
	if progress.Position.Branch == 0 {
		progress.UpgradeSerial = progress.Position.ChangeSerial
	}
	if !t.base.includesPosition(api.HistoryPosition{ChangeSerial: progress.UpgradeSerial}) {
		record.UnrecordedGroups = unrecorded
		return record
	}
	record.Groups = append(record.Groups, unrecorded...)
	// A disk that dates from that release has forgotten no later record, and a node's first disk none at all.
	// If the latter has its serial from this state, that serial says nothing about the records of a lost branch.
	hasMissedLostBranch := progress.Disks[node].IsFirstDisk && t.base.includesPosition(progress.Position)
	if progress.UpgradeSerial != 0 || progress.Position.Branch == 0 || hasMissedLostBranch {
		record.UnseenSerial = 0
	}
	return record
}

// tombstoneRecord has no Name and CreatedAt if the state never had the allocation, or an earlier release deleted it.
type tombstoneRecord struct {
	cluster.AllocationID
	Name      string    `json:"name,omitempty"`
	CreatedAt time.Time `json:"created_at,omitzero"`
}

// recoveryTables is a part of state.
type recoveryTables struct {
	branches      map[uint64]*branchRecord
	witnesses     map[cluster.NodeID]*witnessRecord
	tombstones    index[cluster.GroupID, cluster.AllocationID, *tombstoneRecord]
	deletedGroups map[cluster.GroupID]*cluster.GroupID
	// deletedNames has the latest CreatedAt among the tombstones of each name.
	deletedNames map[string]time.Time
	// catalogDigests has the values of api.NodeDelta.CatalogDigests.
	catalogDigests map[cluster.GroupID]uint64
	// provisionalAllocations is the subset of the allocations that have a provisional name.
	provisionalAllocations map[cluster.AllocationID]*allocationRecord
}

func newRecoveryTables() recoveryTables {
	return recoveryTables{
		branches: map[uint64]*branchRecord{}, witnesses: map[cluster.NodeID]*witnessRecord{},
		tombstones:    index[cluster.GroupID, cluster.AllocationID, *tombstoneRecord]{},
		deletedGroups: map[cluster.GroupID]*cluster.GroupID{}, catalogDigests: map[cluster.GroupID]uint64{},
		provisionalAllocations: map[cluster.AllocationID]*allocationRecord{}, deletedNames: map[string]time.Time{},
	}
}

// recoveryOverlays is a part of transaction.
type recoveryOverlays struct {
	branches      overlay[uint64, branchRecord]
	witnesses     overlay[cluster.NodeID, witnessRecord]
	tombstones    overlay[cluster.AllocationID, tombstoneRecord]
	deletedGroups overlay[cluster.GroupID, cluster.GroupID]
	// replacedKeys has certificates that a lost change replaced, by public key in hexadecimal. The others are in their name's record.
	replacedKeys overlay[string, []byte]
	// assignedNames has the names that this transaction has given to recovered allocations.
	assignedNames map[cluster.AllocationID]string
}

func newRecoveryOverlays(t *transaction) recoveryOverlays {
	getTombstone := func(id cluster.AllocationID) *tombstoneRecord { return t.base.tombstones[id.Group][id] }
	return recoveryOverlays{
		branches:      newOverlay(t, branchTable, newMapGetter(t.base.branches)),
		witnesses:     newOverlay(t, witnessTable, newMapGetter(t.base.witnesses)),
		tombstones:    newOverlay(t, tombstoneTable, getTombstone),
		deletedGroups: newOverlay(t, deletedGroupTable, newMapGetter(t.base.deletedGroups)),
		replacedKeys:  newOverlay(t, replacedKeyTable, func(string) *[]byte { return nil }),
		assignedNames: map[cluster.AllocationID]string{},
	}
}

func (s *state) applyRecoveryRecord(table, name string, value []byte) error {
	switch table {
	case branchTable:
		id, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			return err
		}
		return decodeRecord(value, func(record *branchRecord) { s.branches[id] = record })
	case witnessTable:
		return decodeRecord(value, func(record *witnessRecord) { s.witnesses[record.Node] = record })
	case tombstoneTable:
		return decodeRecord(value, s.applyTombstone)
	case deletedGroupTable:
		return decodeRecord(value, func(id *cluster.GroupID) { s.deletedGroups[*id] = id })
	case replacedKeyTable:
		return decodeRecord(value, func(key *[]byte) { s.applyReplacedKey(*key) })
	default:
		return fmt.Errorf("table %q is unknown", table)
	}
}

func (s *state) applyTombstone(record *tombstoneRecord) {
	if id := record.AllocationID; s.tombstones[id.Group][id] == nil {
		s.tombstones.insert(id.Group, id, record)
		s.toggleCatalogDigest(api.Allocation{ID: id})
	}
	if record.CreatedAt.After(s.deletedNames[record.Name]) {
		s.deletedNames[record.Name] = record.CreatedAt
	}
}

// toggleCatalogDigest adds an entry to its group's digest, or removes one that is in it.
func (s *state) toggleCatalogDigest(allocation api.Allocation) {
	s.catalogDigests[allocation.ID.Group] ^= (&api.CatalogEntry{Allocation: allocation}).GetFingerprint()
}

func (s *state) listCatalogDigests(node cluster.NodeID) map[cluster.GroupID]uint64 {
	digests := map[cluster.GroupID]uint64{}
	for id := range s.groupsByNode[node] {
		digests[id] = s.catalogDigests[id]
	}
	return digests
}

// getWitness returns nil unless the node has submitted its records to the last recovery.
func (s *state) getWitness(id cluster.NodeID) *witnessRecord {
	if record := s.witnesses[id]; record != nil && record.RecoverySerial == s.header.getRecoverySerial() {
		return record
	}
	return nil
}

package state

import (
	"encoding/json"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/google/btree"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// An etcd key is TABLE/KEY, and its value is the record in JSON.
const (
	HeaderKey       = "header"
	nameTable       = "name" // The key is ROLE/NAME.
	nodeTable       = "node"
	diskTable       = "disk"
	gatewayTable    = "gateway"
	groupTable      = "group"
	allocationTable = "allocation"
	KeyTable        = "key"

	btreeDegree = 32
)

// Header is written by every transaction, so its revision identifies the whole state.
type Header struct {
	FormatVersion int                 `json:"format_version"`
	LastNodeID    cluster.NodeID      `json:"last_node_id"`
	LastGatewayID cluster.GatewayID   `json:"last_gateway_id"`
	LastSerial    uint64              `json:"last_serial"`
	Maintenance   cluster.Maintenance `json:"maintenance,omitzero"`
	LastGroupID   cluster.GroupID     `json:"last_group_id,omitempty"`
	// ClusterVersion is 0 in a state of release 0.1.0.
	ClusterVersion wire.Version `json:"cluster_version,omitempty"`
	// IsNew is set from the first write until the cluster has taken its first version, or a recovery shows that it is not new.
	IsNew bool `json:"is_new,omitempty"`
	// Origin is api.NodeDelta.Origin.
	Origin uint64 `json:"origin,omitempty"`
	// Branch is the part of the history that the last writer continues. VerifiedTerm is the last Raft term in which nodes verified the state.
	Branch       uint64 `json:"branch,omitempty"`
	VerifiedTerm uint64 `json:"verified_term,omitempty"`
	// IsIncomplete means that the verified state has yet to hear more than MaxUnreportedNodes.
	IsIncomplete bool `json:"is_incomplete,omitempty"`
	// UnreportedGroups is the result of verifiers.listUnreportedGroups while IsIncomplete. It is immutable.
	UnreportedGroups []cluster.GroupID `json:"unheard_groups,omitempty"`
	// HasAllGroups means, while IsIncomplete, that the unreported nodes are too few to be the only ones to know of a creation.
	HasAllGroups bool `json:"has_all_groups,omitempty"`
	// DeferredFences is immutable.
	DeferredFences []DeferredFence `json:"deferred_fences,omitempty"`
	// ChangeSerial rises with every transaction that writes more than disk positions.
	ChangeSerial uint64           `json:"change_serial"`
	Restorations []Restoration    `json:"restorations,omitempty"`
	Recovery     RecoveryProgress `json:"recovery,omitzero"`
	// PauseSerial is the ChangeSerial of the last change of Maintenance.IsRepairPaused.
	PauseSerial uint64 `json:"pause_serial,omitempty"`
	// Discards is immutable.
	Discards  []Discard `json:"discards,omitempty"`
	LostNodes LostNodes `json:"lost_nodes,omitzero"`
	// ProvisionalProofs is empty unless a recovery is active, or the state is incomplete. It is immutable.
	ProvisionalProofs map[cluster.NodeID]ProvisionalProof `json:"provisional_proofs,omitempty"`
	// AbsenceLimit bounds the nodes that may miss an acknowledged loss of access. It is 0 until a node joins.
	AbsenceLimit int `json:"absence_limit,omitempty"`
	// KeyMark is zero unless a state without nodes has begun a recovery.
	KeyMark KeyMark `json:"key_mark,omitzero"`
	// MaintenanceEnds has the time until which a node is not replaced, by the leader's clock. It is immutable.
	MaintenanceEnds map[cluster.NodeID]time.Time `json:"maintenance_ends,omitempty"`
}

// AllocationRecord is an entry of the catalog.
type AllocationRecord struct {
	api.Allocation
	RequestID uint64 `json:"request_id"`
	// OriginalName is set on a recovered allocation that has a provisional name because another claims this one too.
	OriginalName string `json:"original_name,omitempty"`
	// IsOverruled means that an admin has adopted another claimant of OriginalName, so only an adoption renames this one.
	IsOverruled bool `json:"is_overruled,omitempty"`
	// NameSerial is that of api.CatalogEntry.
	NameSerial uint64 `json:"name_serial,omitempty"`
}

// MakeCatalogEntry returns what the members keep of the record.
func (r *AllocationRecord) MakeCatalogEntry() api.CatalogEntry {
	entry := api.CatalogEntry{Allocation: r.Allocation, NameSerial: r.NameSerial}
	if r.IsOverruled {
		entry.OverruledName = r.OriginalName
	}
	return entry
}

// KeyRecord is a key or a role. It stays after a revocation, without its secret, so that a delayed creation cannot restore it.
type KeyRecord struct {
	api.Key
	IsRevoked bool `json:"is_revoked,omitempty"`
	// Serial is the ChangeSerial of the last change.
	Serial uint64 `json:"serial,omitempty"`
	// WithdrawnGrants has the grants that a recovery has taken away, until the next change of the key.
	WithdrawnGrants []api.Grant `json:"withdrawn_grants,omitempty"`
	// WithdrawnRights describes, for the same time, the prefixes, patterns and roles that it has taken away.
	WithdrawnRights []string `json:"withdrawn_rights,omitempty"`
	// RemovedPatterns has those that the last change has removed, so that its repetition succeeds.
	RemovedPatterns []string `json:"removed_patterns,omitempty"`
	// ShardNumber is one more than the index of the key's shard, or 0 if the hash of its ID selects that.
	ShardNumber int `json:"shard_number,omitempty"`
}

// State is the content of etcd at one revision. Its records are immutable.
type State struct {
	Revision       int64
	Header         Header
	HeaderRevision int64
	// StartTerm is the Raft term in which this process first loaded a state, or the result of findMajorityStartTerm.
	StartTerm uint64
	Checksum  stateChecksum

	Names map[string]*NameRecord
	// ReplacedKeys has the ReplacedKeys of all names.
	ReplacedKeys map[string]bool
	Nodes        map[cluster.NodeID]*cluster.Node
	// RemovedNodes is a subset of nodes.
	RemovedNodes map[cluster.NodeID]*cluster.Node
	Disks        map[cluster.NodeID]*api.DiskPosition
	Gateways     map[cluster.GatewayID]*cluster.Gateway
	Groups       map[cluster.GroupID]*cluster.Group
	// GroupsByNode includes the groups in which a node is a former member or incoming.
	GroupsByNode       index[cluster.NodeID, cluster.GroupID, *cluster.Group]
	Allocations        *btree.BTreeG[*AllocationRecord]
	AllocationsByGroup index[cluster.GroupID, cluster.AllocationID, *AllocationRecord]
	Keys               *btree.BTreeG[*KeyRecord]
	// Roles has those of Keys that are roles and not deleted, by ID.
	Roles  map[string]*KeyRecord
	Shards ShardIndex
	// PlainSecrets and SealedSecrets have the IDs of the Keys with a secret, by the form in which etcd stores it.
	PlainSecrets, SealedSecrets map[string]bool
	recoveryTables

	Changes ChangeLog
}

// index is a two-level map.
type index[Outer, Inner comparable, Value any] map[Outer]map[Inner]Value

func (i index[Outer, Inner, Value]) insert(outer Outer, inner Inner, value Value) {
	if i[outer] == nil {
		i[outer] = map[Inner]Value{}
	}
	i[outer][inner] = value
}

// NewState returns the state of a new cluster.
func NewState() *State {
	return &State{
		Names: map[string]*NameRecord{}, ReplacedKeys: map[string]bool{},
		Nodes: map[cluster.NodeID]*cluster.Node{}, Disks: map[cluster.NodeID]*api.DiskPosition{},
		Gateways: map[cluster.GatewayID]*cluster.Gateway{}, Groups: map[cluster.GroupID]*cluster.Group{},
		RemovedNodes:       map[cluster.NodeID]*cluster.Node{},
		GroupsByNode:       index[cluster.NodeID, cluster.GroupID, *cluster.Group]{},
		Allocations:        btree.NewG(btreeDegree, func(a, b *AllocationRecord) bool { return a.Name < b.Name }),
		AllocationsByGroup: index[cluster.GroupID, cluster.AllocationID, *AllocationRecord]{},
		Keys:               btree.NewG(btreeDegree, func(a, b *KeyRecord) bool { return a.ID < b.ID }),
		Roles:              map[string]*KeyRecord{},
		Shards:             newShardIndex(),
		PlainSecrets:       map[string]bool{}, SealedSecrets: map[string]bool{},
		recoveryTables: newRecoveryTables(),
		Checksum:       stateChecksum{hashes: map[string]uint64{}},
	}
}

// NewAllocationPivot returns a search key for Allocations.
func NewAllocationPivot(name string) *AllocationRecord {
	return &AllocationRecord{Allocation: api.Allocation{Name: name}}
}

func newKeyPivot(id string) *KeyRecord { return &KeyRecord{Key: api.Key{ID: id}} }

// GetAllocation returns nil for an unknown name.
func (s *State) GetAllocation(name string) *AllocationRecord {
	record, _ := s.Allocations.Get(NewAllocationPivot(name))
	return record
}

// GetAllocationByID returns nil for an unknown ID.
func (s *State) GetAllocationByID(id cluster.AllocationID) *AllocationRecord {
	return s.AllocationsByGroup[id.Group][id]
}

func (s *State) countAllocations(id cluster.GroupID) int { return len(s.AllocationsByGroup[id]) }

// GetPeers returns the node, all that share a group with it, and the removed nodes, whose certificates it must refuse.
func (s *State) GetPeers(id cluster.NodeID) map[cluster.NodeID]*cluster.Node {
	peers := maps.Clone(s.RemovedNodes)
	if self := s.Nodes[id]; self != nil {
		peers[id] = self
	}
	for group := range maps.Values(s.GroupsByNode[id]) {
		for _, peer := range group.GetNodes() {
			peers[peer] = s.Nodes[peer]
		}
	}
	return peers
}

// ApplyRecord applies one etcd key. An empty value is a deletion.
func (s *State) ApplyRecord(key string, value []byte, revision int64) error {
	s.Revision = max(s.Revision, revision)
	s.Checksum.applyRecord(key, value)
	table, name, _ := strings.Cut(key, "/")
	if len(value) == 0 && table != groupTable && table != allocationTable {
		return s.removeRegistryRecord(table, name)
	}
	switch table {
	case HeaderKey:
		return s.applyHeader(value, revision)
	case nameTable:
		return DecodeRecord(value, func(record *NameRecord) { s.applyName(name, record) })
	case nodeTable:
		return DecodeRecord(value, s.ApplyNode)
	case diskTable:
		id, err := strconv.ParseUint(name, 10, 32)
		if err != nil {
			return err
		}
		return DecodeRecord(value, func(disk *api.DiskPosition) { s.Disks[cluster.NodeID(id)] = disk })
	case gatewayTable:
		return DecodeRecord(value, s.ApplyGateway)
	case groupTable:
		return s.applyGroupRecord(name, value)
	case allocationTable:
		s.removeAllocation(name)
		if len(value) == 0 {
			return nil
		}
		return DecodeRecord(value, s.insertAllocation)
	case KeyTable:
		return DecodeRecord(value, s.ApplyKey)
	default:
		return s.applyRecoveryRecord(table, name, value)
	}
}

// DecodeRecord calls apply with the record that value encodes.
func DecodeRecord[Record any](value []byte, apply func(*Record)) error {
	record := new(Record)
	if err := json.Unmarshal(value, record); err != nil {
		return err
	}
	apply(record)
	return nil
}

func (s *State) applyHeader(value []byte, revision int64) error {
	next, err := decodeHeader(value)
	if err != nil {
		return err
	}
	if next.Maintenance != s.Header.Maintenance {
		s.Changes.append(Change{revision: revision, IsMaintenance: true})
	}
	if next.ClusterVersion != s.Header.ClusterVersion {
		s.Changes.append(Change{revision: revision, IsClusterVersion: true})
	}
	if next.GetRecoverySerial() != s.Header.GetRecoverySerial() || next.Recovery.IsActive != s.Header.Recovery.IsActive {
		s.Changes.append(Change{revision: revision}) // It wakes the held polls.
	}
	s.Shards.applyPause(s.Header.GetRepairPause(), next.GetRepairPause())
	s.Header, s.HeaderRevision = next, revision
	return nil
}

func (s *State) applyName(name string, record *NameRecord) {
	s.Names[name] = record
	for _, key := range record.ReplacedKeys {
		s.ApplyReplacedKey(key)
	}
}

// ApplyReplacedKey applies the replacement of a certificate.
func (s *State) ApplyReplacedKey(key []byte) {
	if !s.ReplacedKeys[string(key)] {
		s.ReplacedKeys[string(key)] = true
		s.Changes.append(Change{revision: s.Revision, ReplacedKey: key})
	}
}

// ApplyNode applies the record of a node.
func (s *State) ApplyNode(node *cluster.Node) {
	s.Nodes[node.ID] = node
	if node.State == cluster.NodeRemoved {
		s.RemovedNodes[node.ID] = node
	}
	s.Changes.append(Change{revision: s.Revision, Node: node.ID})
}

// ApplyGateway applies the record of a gateway.
func (s *State) ApplyGateway(gateway *cluster.Gateway) {
	s.Gateways[gateway.ID] = gateway
	s.Changes.append(Change{revision: s.Revision, Gateway: gateway.ID})
}

func (s *State) applyGroupRecord(name string, value []byte) error {
	if len(value) > 0 {
		return DecodeRecord(value, s.ApplyGroup)
	}
	id, err := strconv.ParseUint(name, 10, 32)
	if err == nil {
		s.Changes.append(Change{revision: s.Revision, Group: cluster.GroupID(id), GroupNodes: s.removeGroup(cluster.GroupID(id))})
	}
	return err
}

// ApplyGroup applies the record of a group.
func (s *State) ApplyGroup(group *cluster.Group) {
	previousNodes := s.removeGroup(group.ID)
	for _, id := range group.GetNodes() {
		s.GroupsByNode.insert(id, group.ID, group)
	}
	s.Groups[group.ID] = group
	s.Changes.append(Change{revision: s.Revision, Group: group.ID, GroupNodes: append(previousNodes, group.GetNodes()...)})
}

// removeGroup returns the nodes that the group had, if it existed.
func (s *State) removeGroup(id cluster.GroupID) (groupNodes []cluster.NodeID) {
	if group := s.Groups[id]; group != nil {
		groupNodes = group.GetNodes()
	}
	for _, node := range groupNodes {
		delete(s.GroupsByNode[node], id)
	}
	delete(s.Groups, id)
	return groupNodes
}

func (s *State) insertAllocation(record *AllocationRecord) {
	s.Allocations.ReplaceOrInsert(record)
	s.AllocationsByGroup.insert(record.ID.Group, record.ID, record)
	s.toggleCatalogDigest(record.MakeCatalogEntry())
	if api.IsDataName(record.Name) {
		s.Changes.append(Change{revision: s.Revision, DataAllocation: &record.Allocation})
	}
	delete(s.ProvisionalAllocations, record.ID)
	if record.HasProvisionalName() {
		s.ProvisionalAllocations[record.ID] = record
		s.displacedIDs.insert(record.OriginalName, record.ID, true)
	}
}

func (s *State) removeAllocation(name string) {
	if record, isFound := s.Allocations.Delete(NewAllocationPivot(name)); isFound {
		// The keys of one revision arrive in any order, so a renamed allocation may have its new record already.
		if s.GetAllocationByID(record.ID) == record {
			delete(s.AllocationsByGroup[record.ID.Group], record.ID)
			delete(s.ProvisionalAllocations, record.ID)
		}
		s.toggleCatalogDigest(record.MakeCatalogEntry())
		s.Changes.append(Change{revision: s.Revision, DeletedAllocation: &record.Allocation})
	}
}

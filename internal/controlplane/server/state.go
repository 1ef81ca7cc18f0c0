package server

import (
	"encoding/json"
	"iter"
	"maps"
	"strconv"
	"strings"

	"github.com/google/btree"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// An etcd key is TABLE/KEY, and its value is the record in JSON.
const (
	headerKey       = "header"
	nameTable       = "name" // The key is ROLE/NAME.
	nodeTable       = "node"
	diskTable       = "disk"
	gatewayTable    = "gateway"
	groupTable      = "group"
	allocationTable = "allocation"
	keyTable        = "key"

	btreeDegree = 32
)

// header is written by every transaction, so its revision identifies the whole state.
type header struct {
	FormatVersion int                 `json:"format_version"`
	LastNodeID    cluster.NodeID      `json:"last_node_id"`
	LastGatewayID cluster.GatewayID   `json:"last_gateway_id"`
	LastSerial    uint64              `json:"last_serial"`
	Maintenance   cluster.Maintenance `json:"maintenance,omitzero"`
	LastGroupID   cluster.GroupID     `json:"last_group_id,omitempty"`
	// ClusterVersion is 0 in a state of release 0.1.0.
	ClusterVersion wire.Version `json:"cluster_version,omitempty"`
	// Origin is api.NodeDelta.Origin.
	Origin uint64 `json:"origin,omitempty"`
	// Branch is the part of the history that the last writer continues. VerifiedTerm is the last Raft term in which nodes verified the state.
	Branch       uint64 `json:"branch,omitempty"`
	VerifiedTerm uint64 `json:"verified_term,omitempty"`
	// IsIncomplete means that the verified state has yet to hear more than maxUnheardNodes.
	IsIncomplete bool `json:"is_incomplete,omitempty"`
	// UnheardGroups is the result of verifiers.listUnheardGroups while IsIncomplete. It is immutable.
	UnheardGroups []cluster.GroupID `json:"unheard_groups,omitempty"`
	// HasAllGroups means, while IsIncomplete, that the unheard nodes are too few to be the only witnesses of a group.
	HasAllGroups bool `json:"has_all_groups,omitempty"`
	// DeferredFences is immutable.
	DeferredFences []deferredFence `json:"deferred_fences,omitempty"`
	// ChangeSerial rises with every transaction that writes more than disk positions.
	ChangeSerial uint64           `json:"change_serial"`
	Restorations []restoration    `json:"restorations,omitempty"`
	Recovery     recoveryProgress `json:"recovery,omitzero"`
	// RevivedAdminKey is a revoked key that a recovery has left valid, because it was the last admin key.
	RevivedAdminKey string `json:"revived_admin_key,omitempty"`
	// DiscardedEpochs has the epoch in which an admin discarded each group's outside data, or 0 for a deleted group. It is immutable.
	DiscardedEpochs map[cluster.GroupID]cluster.Epoch `json:"discarded_epochs,omitempty"`
	// ProvisionalProofs is empty unless a recovery is active, or the state is incomplete. It is immutable.
	ProvisionalProofs map[cluster.NodeID]provisionalProof `json:"provisional_proofs,omitempty"`
}

type allocationRecord struct {
	api.Allocation
	RequestID uint64 `json:"request_id"`
	// OriginalName is set on a recovered allocation that has a provisional name because another has this one.
	OriginalName string `json:"original_name,omitempty"`
}

// keyRecord stays after a revocation, without its secret, so that a delayed creation cannot restore the key.
type keyRecord struct {
	api.Key
	IsRevoked bool `json:"is_revoked,omitempty"`
	// ReductionCount is the number of changes by which the key has lost access.
	ReductionCount uint64 `json:"reduction_count,omitempty"`
	// WithdrawnGrants has the grants that a recovery has taken away, until the next change of the key.
	WithdrawnGrants []api.Grant `json:"withdrawn_grants,omitempty"`
}

// state is the content of etcd at one revision. Its records are immutable.
type state struct {
	revision       int64
	header         header
	headerRevision int64
	// startTerm is the Raft term in which this process first loaded a state, or the result of findMajorityStartTerm.
	startTerm uint64
	checksum  stateChecksum

	names map[string]*nameRecord
	// replacedKeys has the ReplacedKeys of all names.
	replacedKeys map[string]bool
	nodes        map[cluster.NodeID]*cluster.Node
	// removedNodes is a subset of nodes.
	removedNodes map[cluster.NodeID]*cluster.Node
	disks        map[cluster.NodeID]*api.DiskPosition
	gateways     map[cluster.GatewayID]*cluster.Gateway
	groups       map[cluster.GroupID]*cluster.Group
	// groupsByNode includes the groups in which a node is a former member or incoming.
	groupsByNode       index[cluster.NodeID, cluster.GroupID, *cluster.Group]
	allocations        *btree.BTreeG[*allocationRecord]
	allocationsByGroup index[cluster.GroupID, cluster.AllocationID, *allocationRecord]
	keys               *btree.BTreeG[*keyRecord]
	recoveryTables

	changes changeLog
}

// index is a two-level map.
type index[Outer, Inner comparable, Value any] map[Outer]map[Inner]Value

func (i index[Outer, Inner, Value]) insert(outer Outer, inner Inner, value Value) {
	if i[outer] == nil {
		i[outer] = map[Inner]Value{}
	}
	i[outer][inner] = value
}

func newState() *state {
	return &state{
		names: map[string]*nameRecord{}, replacedKeys: map[string]bool{},
		nodes: map[cluster.NodeID]*cluster.Node{}, disks: map[cluster.NodeID]*api.DiskPosition{},
		gateways: map[cluster.GatewayID]*cluster.Gateway{}, groups: map[cluster.GroupID]*cluster.Group{},
		removedNodes:       map[cluster.NodeID]*cluster.Node{},
		groupsByNode:       index[cluster.NodeID, cluster.GroupID, *cluster.Group]{},
		allocations:        btree.NewG(btreeDegree, func(a, b *allocationRecord) bool { return a.Name < b.Name }),
		allocationsByGroup: index[cluster.GroupID, cluster.AllocationID, *allocationRecord]{},
		keys:               btree.NewG(btreeDegree, func(a, b *keyRecord) bool { return a.ID < b.ID }),
		recoveryTables:     newRecoveryTables(),
		checksum:           stateChecksum{hashes: map[string]uint64{}},
	}
}

func newAllocationPivot(name string) *allocationRecord {
	return &allocationRecord{Allocation: api.Allocation{Name: name}}
}

func newKeyPivot(id string) *keyRecord { return &keyRecord{Key: api.Key{ID: id}} }

func (s *state) getAllocation(name string) *allocationRecord {
	record, _ := s.allocations.Get(newAllocationPivot(name))
	return record
}

func (s *state) getAllocationByID(id cluster.AllocationID) *allocationRecord {
	return s.allocationsByGroup[id.Group][id]
}

func (s *state) countAllocations(id cluster.GroupID) int { return len(s.allocationsByGroup[id]) }

func (s *state) getKeyRecord(id string) *keyRecord {
	record, _ := s.keys.Get(newKeyPivot(id))
	return record
}

// getKey returns nil for an unknown or revoked key.
func (s *state) getKey(id string) *api.Key {
	if record := s.getKeyRecord(id); record != nil && !record.IsRevoked {
		return &record.Key
	}
	return nil
}

// scanKeys iterates over the keys that are not revoked, and whose ID is above after.
func (s *state) scanKeys(after string) iter.Seq[*api.Key] {
	return func(yield func(*api.Key) bool) {
		s.keys.AscendGreaterOrEqual(newKeyPivot(after), func(record *keyRecord) bool {
			return record.IsRevoked || record.ID == after || yield(&record.Key)
		})
	}
}

// getPeers returns the node, all that share a group with it, and the removed nodes, whose certificates it must refuse.
func (s *state) getPeers(id cluster.NodeID) map[cluster.NodeID]*cluster.Node {
	peers := maps.Clone(s.removedNodes)
	if self := s.nodes[id]; self != nil {
		peers[id] = self
	}
	for group := range maps.Values(s.groupsByNode[id]) {
		for _, peer := range group.GetNodes() {
			peers[peer] = s.nodes[peer]
		}
	}
	return peers
}

// applyRecord applies one etcd key. An empty value is a deletion.
func (s *state) applyRecord(key string, value []byte, revision int64) error {
	s.revision = max(s.revision, revision)
	s.checksum.applyRecord(key, value)
	table, name, _ := strings.Cut(key, "/")
	if len(value) == 0 && table != groupTable && table != allocationTable {
		return s.removeRegistryRecord(table, name)
	}
	switch table {
	case headerKey:
		return s.applyHeader(value, revision)
	case nameTable:
		return decodeRecord(value, func(record *nameRecord) { s.applyName(name, record) })
	case nodeTable:
		return decodeRecord(value, s.applyNode)
	case diskTable:
		id, err := strconv.ParseUint(name, 10, 32)
		if err != nil {
			return err
		}
		return decodeRecord(value, func(disk *api.DiskPosition) { s.disks[cluster.NodeID(id)] = disk })
	case gatewayTable:
		return decodeRecord(value, s.applyGateway)
	case groupTable:
		return s.applyGroupRecord(name, value)
	case allocationTable:
		s.removeAllocation(name)
		if len(value) == 0 {
			return nil
		}
		return decodeRecord(value, s.insertAllocation)
	case keyTable:
		return decodeRecord(value, s.applyKey)
	default:
		return s.applyRecoveryRecord(table, name, value)
	}
}

func decodeRecord[Record any](value []byte, apply func(*Record)) error {
	record := new(Record)
	if err := json.Unmarshal(value, record); err != nil {
		return err
	}
	apply(record)
	return nil
}

func (s *state) applyHeader(value []byte, revision int64) error {
	next, err := decodeHeader(value)
	if err != nil {
		return err
	}
	if next.Maintenance != s.header.Maintenance {
		s.changes.append(change{revision: revision, isMaintenance: true})
	}
	if next.ClusterVersion != s.header.ClusterVersion {
		s.changes.append(change{revision: revision, isClusterVersion: true})
	}
	if next.getRecoverySerial() != s.header.getRecoverySerial() || next.isRecovering() != s.header.isRecovering() {
		s.changes.append(change{revision: revision}) // It wakes the held polls.
	}
	s.header, s.headerRevision = next, revision
	return nil
}

func (s *state) applyName(name string, record *nameRecord) {
	s.names[name] = record
	for _, key := range record.ReplacedKeys {
		s.applyReplacedKey(key)
	}
}

func (s *state) applyReplacedKey(key []byte) {
	if !s.replacedKeys[string(key)] {
		s.replacedKeys[string(key)] = true
		s.changes.append(change{revision: s.revision, replacedKey: key})
	}
}

func (s *state) applyNode(node *cluster.Node) {
	s.nodes[node.ID] = node
	if node.State == cluster.NodeRemoved {
		s.removedNodes[node.ID] = node
	}
	s.changes.append(change{revision: s.revision, node: node.ID})
}

func (s *state) applyGateway(gateway *cluster.Gateway) {
	s.gateways[gateway.ID] = gateway
	s.changes.append(change{revision: s.revision, gateway: gateway.ID})
}

func (s *state) applyGroupRecord(name string, value []byte) error {
	if len(value) > 0 {
		return decodeRecord(value, s.applyGroup)
	}
	id, err := strconv.ParseUint(name, 10, 32)
	if err == nil {
		s.changes.append(change{revision: s.revision, group: cluster.GroupID(id), groupNodes: s.removeGroup(cluster.GroupID(id))})
	}
	return err
}

func (s *state) applyGroup(group *cluster.Group) {
	previousNodes := s.removeGroup(group.ID)
	for _, id := range group.GetNodes() {
		s.groupsByNode.insert(id, group.ID, group)
	}
	s.groups[group.ID] = group
	s.changes.append(change{revision: s.revision, group: group.ID, groupNodes: append(previousNodes, group.GetNodes()...)})
}

// removeGroup returns the nodes that the group had, if it existed.
func (s *state) removeGroup(id cluster.GroupID) (groupNodes []cluster.NodeID) {
	if group := s.groups[id]; group != nil {
		groupNodes = group.GetNodes()
	}
	for _, node := range groupNodes {
		delete(s.groupsByNode[node], id)
	}
	delete(s.groups, id)
	return groupNodes
}

func (s *state) insertAllocation(record *allocationRecord) {
	s.allocations.ReplaceOrInsert(record)
	s.allocationsByGroup.insert(record.ID.Group, record.ID, record)
	s.toggleCatalogDigest(record.Allocation)
	delete(s.provisionalAllocations, record.ID)
	if record.HasProvisionalName() {
		s.provisionalAllocations[record.ID] = record
	}
}

func (s *state) removeAllocation(name string) {
	if record, isFound := s.allocations.Delete(newAllocationPivot(name)); isFound {
		// The keys of one revision arrive in any order, so a renamed allocation may have its new record already.
		if s.getAllocationByID(record.ID) == record {
			delete(s.allocationsByGroup[record.ID.Group], record.ID)
			delete(s.provisionalAllocations, record.ID)
		}
		s.toggleCatalogDigest(record.Allocation)
		s.changes.append(change{revision: s.revision, deletedAllocation: &record.Allocation})
	}
}

func (s *state) applyKey(record *keyRecord) {
	// Clients cache no negative results, so a new key invalidates nothing. Nodes witness each revocation.
	_, isReplaced := s.keys.ReplaceOrInsert(record)
	if isReplaced || record.IsRevoked {
		s.changes.append(change{revision: s.revision, keyID: record.ID})
	}
}

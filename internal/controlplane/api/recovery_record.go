package api

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// activityPeriod is how long after its last other write a node keeps storing its peers' disk positions. It covers their way
// through the controllers. An idle node must stop, because its own writes move the position that its peers would store in turn.
const activityPeriod = 10 * time.Second

// The names of the records that a RecoveryRecord is stored in.
const (
	progressRecord    = "progress"
	topologyRecord    = "topology"
	revocationsRecord = "revocations"
)

// RecoveryRecord is what a node has seen of the controllers' state, apart from the catalog. They recover from it: docs/architecture.md.
type RecoveryRecord struct {
	Progress    Progress    `json:"progress"`
	Topology    Topology    `json:"topology"`
	Revocations Revocations `json:"revocations"`
}

// Progress is the part of a RecoveryRecord that changes with most heartbeats.
type Progress struct {
	Origin   uint64                          `json:"origin,omitempty"`
	Position HistoryPosition                 `json:"position"`
	Counters Counters                        `json:"counters"`
	Disks    map[cluster.NodeID]DiskPosition `json:"disks"`
	// ClusterVersion is the highest that the node has seen.
	ClusterVersion wire.Version `json:"cluster_version,omitempty"`
	// UpgradeSerial is the last change serial that the disk saw under release 0.1.0, or 0.
	UpgradeSerial uint64 `json:"upgrade_serial,omitempty"`
}

// Topology has the latest record of each group that the node has been in, and of their nodes.
// The record of a group that it has left keeps it from voting there again after a restore.
type Topology struct {
	Groups        map[cluster.GroupID]*cluster.Group `json:"groups"`
	DeletedGroups map[cluster.GroupID]bool           `json:"deleted_groups"`
	// DeletedLineages has the lineage of each of DeletedGroups, unless that is 0.
	DeletedLineages map[cluster.GroupID]uint64 `json:"deleted_lineages,omitempty"`
	// Nodes includes every removed node. Up is always false.
	Nodes map[cluster.NodeID]cluster.Node `json:"nodes"`
	// Gateways has those that are not removed. Up is always false.
	Gateways map[cluster.GatewayID]cluster.Gateway `json:"gateways,omitempty"`
}

// Revocations only grow.
type Revocations struct {
	Keys map[string]bool `json:"keys"`
	// Gateways has the names of the removed gateways.
	Gateways map[cluster.GatewayID]string `json:"gateways"`
	// Certificates has the public keys of the replaced certificates, in base64.
	Certificates map[string]bool `json:"certificates"`
	// ReductionCounts has, for each key that has lost access, the number of such changes.
	ReductionCounts map[string]uint64 `json:"reduction_counts"`
}

// RecordKeeper keeps a node's RecoveryRecord, and stores it. It is safe for concurrent use.
type RecordKeeper struct {
	disk Disk
	// writeMutex keeps the writes in order, and guards the next two fields. A slow disk blocks its holder, but never the holder of mutex.
	writeMutex sync.Mutex
	// lastWriteEnd is the disk's position after the keeper's last write.
	lastWriteEnd uint64
	lastActivity time.Time

	mutex  sync.Mutex
	record RecoveryRecord
	// isDirty has the names of the records that must be stored. hasNewPositions can wait while the node is idle.
	isDirty         map[string]bool
	hasNewPositions bool
}

func (w *RecoveryRecord) getRecords() map[string]any {
	return map[string]any{progressRecord: &w.Progress, topologyRecord: &w.Topology, revocationsRecord: &w.Revocations}
}

func newRecoveryRecord(progress Progress) RecoveryRecord {
	return RecoveryRecord{
		Progress: progress,
		Topology: Topology{
			Groups: map[cluster.GroupID]*cluster.Group{}, DeletedGroups: map[cluster.GroupID]bool{}, Nodes: map[cluster.NodeID]cluster.Node{},
			Gateways: map[cluster.GatewayID]cluster.Gateway{}, DeletedLineages: map[cluster.GroupID]uint64{},
		},
		Revocations: Revocations{
			Keys: map[string]bool{}, Gateways: map[cluster.GatewayID]string{}, Certificates: map[string]bool{},
			ReductionCounts: map[string]uint64{},
		},
	}
}

// LoadRecordKeeper starts from changeSerial on a disk of release 0.1.0, which stored nothing else.
func LoadRecordKeeper(disk Disk, changeSerial uint64) (*RecordKeeper, error) {
	progress := Progress{Position: HistoryPosition{ChangeSerial: changeSerial}, UpgradeSerial: changeSerial}
	k := &RecordKeeper{disk: disk, isDirty: map[string]bool{}, record: newRecoveryRecord(progress)}
	for name, record := range k.record.getRecords() {
		if stored := disk.LoadRecoveryRecord(name); stored != nil {
			if err := json.Unmarshal(stored, record); err != nil {
				return nil, fmt.Errorf("decode recovery record %q: %w", name, err)
			}
		}
	}
	return k, nil
}

// forgetHistory takes a record that precedes the first group. It keeps the origin, so that the record still shows that.
func (k *RecordKeeper) forgetHistory() {
	k.mutex.Lock()
	k.record = newRecoveryRecord(Progress{Origin: k.record.Progress.Origin})
	for name := range k.record.getRecords() {
		k.isDirty[name] = true
	}
	k.mutex.Unlock()
	k.Store()
}

// CopyRecord shares only immutable values with the keeper.
func (k *RecordKeeper) CopyRecord() RecoveryRecord {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	topology, revocations := k.record.Topology, k.record.Revocations
	return RecoveryRecord{
		Progress: k.record.Progress,
		Topology: Topology{
			maps.Clone(topology.Groups), maps.Clone(topology.DeletedGroups), maps.Clone(topology.DeletedLineages),
			maps.Clone(topology.Nodes), maps.Clone(topology.Gateways),
		},
		Revocations: Revocations{
			maps.Clone(revocations.Keys), maps.Clone(revocations.Gateways), maps.Clone(revocations.Certificates),
			maps.Clone(revocations.ReductionCounts),
		},
	}
}

// RecordDelta reports whether a group or the cluster version has changed.
// The caller must then store the recovery record before the node acts on the map.
func (k *RecordKeeper) RecordDelta(delta *MapDelta) (mustStore bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	previous, position := k.record.Progress.Position, delta.GetPosition()
	knownVersion := k.record.Progress.ClusterVersion
	isRaised := delta.ClusterVersion > knownVersion
	if isRaised || position.Branch != previous.Branch || position.ChangeSerial != previous.ChangeSerial {
		k.isDirty[progressRecord] = true
	}
	extra := delta.ForNode
	k.record.Progress = Progress{
		Origin: extra.Origin, Position: position, Counters: extra.Counters, Disks: extra.Disks,
		ClusterVersion: max(knownVersion, delta.ClusterVersion), UpgradeSerial: k.record.Progress.UpgradeSerial,
	}
	k.hasNewPositions = true
	revocations := &k.record.Revocations
	for _, id := range delta.ForNode.RevokedKeys {
		setEntry(k, revocationsRecord, revocations.Keys, id, true)
	}
	for id, count := range delta.ForNode.ReductionCounts {
		setEntry(k, revocationsRecord, revocations.ReductionCounts, id, max(count, revocations.ReductionCounts[id]))
	}
	for _, key := range delta.ReplacedKeys {
		setEntry(k, revocationsRecord, revocations.Certificates, base64.StdEncoding.EncodeToString(key), true)
	}
	for _, gateway := range delta.Gateways {
		if gateway.IsRemoved {
			setEntry(k, revocationsRecord, revocations.Gateways, gateway.ID, gateway.Name)
			delete(k.record.Topology.Gateways, gateway.ID)
		} else {
			gateway.Up = false
			setEntry(k, topologyRecord, k.record.Topology.Gateways, gateway.ID, gateway)
		}
	}
	k.recordTopology(extra.UngroupedNodes, nil)
	return k.recordTopology(delta.Nodes, delta.Groups) || isRaised
}

// recordTopology requires the mutex.
func (k *RecordKeeper) recordTopology(nodes []*cluster.Node, groups []*cluster.Group) (hasGroupChanged bool) {
	topology := &k.record.Topology
	for _, node := range nodes {
		entry := *node
		entry.Up = false
		setEntry(k, topologyRecord, topology.Nodes, entry.ID, entry)
	}
	for _, group := range groups {
		if known := topology.Groups[group.ID]; known == nil || group.IsNewerThan(known) {
			topology.Groups[group.ID], k.isDirty[topologyRecord], hasGroupChanged = group, true, true
		}
	}
	return hasGroupChanged
}

func setEntry[Key, Value comparable](k *RecordKeeper, record string, entries map[Key]Value, key Key, value Value) {
	if known, isKnown := entries[key]; !isKnown || known != value {
		entries[key], k.isDirty[record] = value, true
	}
}

// RecordVerdict stores the evidence on which the node erases a group.
func (k *RecordKeeper) RecordVerdict(id cluster.GroupID, verdict *GroupVerdict) {
	k.mutex.Lock()
	switch {
	case verdict.IsDeleted:
		delete(k.record.Topology.Groups, id)
		setEntry(k, topologyRecord, k.record.Topology.DeletedGroups, id, true)
		setEntry(k, topologyRecord, k.record.Topology.DeletedLineages, id, verdict.DeletedLineage)
	case verdict.Group != nil:
		k.recordTopology(verdict.Nodes, []*cluster.Group{verdict.Group})
	case verdict.IsDiscarded:
		delete(k.record.Topology.Groups, id)
		k.isDirty[topologyRecord] = true
	}
	k.mutex.Unlock()
	k.Store()
}

// recordGroupDeletion does nothing unless the node has a record of that group and lineage.
func (k *RecordKeeper) recordGroupDeletion(id cluster.GroupID, lineage uint64) {
	if known := k.MakeGroupQuery(id).Lineage; known != nil && *known == lineage {
		k.RecordVerdict(id, &GroupVerdict{IsDeleted: true, DeletedLineage: lineage})
	}
}

// MakeGroupQuery returns the question about a group that is not in the node's map.
func (k *RecordKeeper) MakeGroupQuery(id cluster.GroupID) *GroupQuery {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	query := &GroupQuery{Group: id, Position: k.record.Progress.Position}
	if group := k.record.Topology.Groups[id]; group != nil {
		query.Lineage = &group.Lineage
	}
	return query
}

// listGroupsWith returns the groups whose latest record names the node.
func (k *RecordKeeper) listGroupsWith(node cluster.NodeID) (ids []cluster.GroupID) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for id, group := range k.record.Topology.Groups {
		if slices.Contains(group.GetNodes(), node) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Store writes what has changed. It waits for no sync: the disk keeps writes in order, so no later one survives a crash without it.
func (k *RecordKeeper) Store() {
	k.writeMutex.Lock()
	defer k.writeMutex.Unlock()
	if k.disk.WriteRecoveryRecords(nil) != k.lastWriteEnd {
		k.lastActivity = time.Now()
	}
	k.lastWriteEnd = k.disk.WriteRecoveryRecords(k.takeDirtyRecords(time.Since(k.lastActivity) < activityPeriod))
}

func (k *RecordKeeper) takeDirtyRecords(isActive bool) map[string][]byte {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	// The stored position must cover everything else that is stored.
	isProgressDue := isActive && k.hasNewPositions
	if isProgressDue || len(k.isDirty) > 0 {
		k.isDirty[progressRecord], k.hasNewPositions = true, false
	}
	encoded := map[string][]byte{}
	for name, record := range k.record.getRecords() {
		if k.isDirty[name] {
			encoded[name], _ = json.Marshal(record) // The records have only strings, integers and booleans.
		}
	}
	clear(k.isDirty)
	return encoded
}

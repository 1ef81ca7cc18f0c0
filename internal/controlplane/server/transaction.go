package server

import (
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
)

// transaction is a state with the pending writes of one batch over it.
type transaction struct {
	base   *state
	header header
	// writes maps etcd keys to values. An empty value is a deletion.
	writes    map[string]string
	byteCount int
	// planner is nil until it is needed, and again after a node changes.
	planner *placement.Planner
	// fullNodes are those that new allocations avoid. They include unreachable nodes.
	fullNodes map[cluster.NodeID]bool

	names       overlay[string, nameRecord]
	nodes       overlay[cluster.NodeID, cluster.Node]
	disks       overlay[cluster.NodeID, api.DiskPosition]
	gateways    overlay[cluster.GatewayID, cluster.Gateway]
	groups      overlay[cluster.GroupID, cluster.Group]
	allocations overlay[string, allocationRecord]
	keys        overlay[string, keyRecord]
	recoveryOverlays
}

// overlay is one table of a transaction.
type overlay[Key comparable, Record any] struct {
	transaction *transaction
	table       string
	getStored   func(Key) *Record
	pending     map[Key]*Record
	// stamp, if set, completes each record that put gets.
	stamp func(*Record)
}

func newTransaction(base *state, planner *placement.Planner) *transaction {
	t := &transaction{base: base, header: base.header, writes: map[string]string{}, planner: planner}
	t.names = newOverlay(t, nameTable, newMapGetter(base.names))
	t.nodes = newOverlay(t, nodeTable, newMapGetter(base.nodes))
	t.disks = newOverlay(t, diskTable, newMapGetter(base.disks))
	t.gateways = newOverlay(t, gatewayTable, newMapGetter(base.gateways))
	t.groups = newOverlay(t, groupTable, newMapGetter(base.groups))
	t.allocations = newOverlay(t, allocationTable, base.getAllocation)
	t.keys = newOverlay(t, keyTable, base.getKeyRecord)
	t.recoveryOverlays, t.groups.stamp = newRecoveryOverlays(t), t.stampGroup
	return t
}

func newOverlay[Key comparable, Record any](t *transaction, table string, getStored func(Key) *Record) overlay[Key, Record] {
	return overlay[Key, Record]{transaction: t, table: table, getStored: getStored, pending: map[Key]*Record{}}
}

func newMapGetter[Key comparable, Record any](records map[Key]*Record) func(Key) *Record {
	return func(key Key) *Record { return records[key] }
}

// get returns nil if the record is absent. The caller must not modify the result.
func (o *overlay[Key, Record]) get(key Key) *Record {
	if record, isPending := o.pending[key]; isPending {
		return record
	}
	return o.getStored(key)
}

func (o *overlay[Key, Record]) put(key Key, record Record) {
	if o.stamp != nil {
		o.stamp(&record)
	}
	o.putUnchanged(key, record)
}

func (o *overlay[Key, Record]) putUnchanged(key Key, record Record) {
	o.pending[key] = &record
	o.addWrite(key, encodeRecord(record))
}

func (o *overlay[Key, Record]) remove(key Key) {
	o.pending[key] = nil
	o.addWrite(key, "")
}

func (o *overlay[Key, Record]) addWrite(key Key, value string) {
	t := o.transaction
	t.addWrite(fmt.Sprintf("%s/%v", o.table, key), value)
	// Nodes store the serial, which moves their positions. If those raised it, an idle cluster would never stop writing.
	if o.table != diskTable {
		t.header.ChangeSerial = t.getChangeSerial()
	}
}

// getChangeSerial returns the serial of this transaction's changes.
func (t *transaction) getChangeSerial() uint64 {
	return max(t.header.ChangeSerial, t.base.header.ChangeSerial+1)
}

// putHeader makes a transaction that changes only the header commit.
func (t *transaction) putHeader() { t.addWrite(headerKey, encodeRecord(t.header)) }

// scan iterates over the pending records, and over those in stored that they do not replace.
func (o *overlay[Key, Record]) scan(stored map[Key]*Record) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, record := range o.pending {
			if record != nil && !yield(record) {
				return
			}
		}
		for key, record := range stored {
			if _, isPending := o.pending[key]; !isPending && !yield(record) {
				return
			}
		}
	}
}

func (t *transaction) addWrite(key, value string) {
	t.writes[key] = value
	t.byteCount += len(key) + len(value)
}

func encodeRecord(record any) string {
	encoded, err := json.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("encode record of type %T: %v", record, err))
	}
	return string(encoded)
}

func (t *transaction) putNode(node cluster.Node) {
	stored := t.nodes.get(node.ID)
	if stored != nil && node.StateSerial <= stored.StateSerial {
		node.StateSerial = stored.StateSerial
		if node.State != stored.State {
			node.StateSerial = t.getChangeSerial()
		}
	}
	if stored == nil || *stored != node {
		t.nodes.put(node.ID, node)
		t.planner = nil
	}
}

// isPlanned reports whether group, which may be nil, can take new allocations.
func (t *transaction) isPlanned(group *cluster.Group) bool {
	return group != nil && t.header.isConfirmed(group) && len(group.ConflictingNodes) == 0
}

func (t *transaction) getPlanner() *placement.Planner {
	if t.planner == nil {
		isUnusable := func(group *cluster.Group) bool { return !t.isPlanned(group) }
		groups := slices.DeleteFunc(slices.Collect(t.groups.scan(t.base.groups)), isUnusable)
		t.planner = newPlanner(t.nodes.scan(t.base.nodes), slices.Values(groups), t.base.countAllocations)
		t.planner.SkipGroupIDs(t.header.LastGroupID)
	}
	t.planner.AvoidNodes(t.fullNodes)
	return t.planner
}

func newPlanner(
	nodes iter.Seq[*cluster.Node], groups iter.Seq[*cluster.Group], countAllocations func(cluster.GroupID) int,
) *placement.Planner {
	var entries []cluster.Node
	for node := range nodes {
		entries = append(entries, *node)
	}
	return placement.NewPlanner(entries, slices.Collect(groups), countAllocations, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
}

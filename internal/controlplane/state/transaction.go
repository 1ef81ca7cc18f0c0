package state

import (
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
)

// MaxBatchBytes ends a batch. The operation that crosses it is part of the batch.
const MaxBatchBytes = 2 << 20

// Transaction is a state with the pending writes of one batch over it.
type Transaction struct {
	Base   *State
	Header Header
	// Now and Random are all that a change may use beyond the state, so that a simulation can repeat it.
	Now    time.Time
	Random *rand.Rand
	// Writes maps etcd keys to values. An empty value is a deletion.
	Writes    map[string]string
	ByteCount int
	// Planner is nil until it is needed, and again after a node changes.
	Planner *placement.Planner
	// FullNodes are those that new allocations avoid. They include unreachable nodes.
	FullNodes map[cluster.NodeID]bool
	// Usage has the sizes by which new allocations are placed. It may be nil.
	Usage *placement.Usage
	// SuppliedKeyID is that of the admin key in the controllers' secrets.
	SuppliedKeyID string

	Names       overlay[string, NameRecord]
	Nodes       overlay[cluster.NodeID, cluster.Node]
	Disks       overlay[cluster.NodeID, api.DiskPosition]
	Gateways    overlay[cluster.GatewayID, cluster.Gateway]
	Groups      overlay[cluster.GroupID, cluster.Group]
	Allocations overlay[string, AllocationRecord]
	Keys        overlay[string, KeyRecord]
	recoveryOverlays
}

// overlay is one table of a transaction.
type overlay[Key comparable, Record any] struct {
	transaction *Transaction
	table       string
	getStored   func(Key) *Record
	Pending     map[Key]*Record
	// stamp, if set, completes each record that put gets.
	stamp func(*Record)
}

// NewTransaction takes a planner that describes base, or nil.
func NewTransaction(base *State, planner *placement.Planner) *Transaction {
	t := &Transaction{Base: base, Header: base.Header, Writes: map[string]string{}, Planner: planner}
	t.Now, t.Random = GetTimestamp(), NewRandom()
	t.Names = newOverlay(t, nameTable, newMapGetter(base.Names))
	t.Nodes = newOverlay(t, nodeTable, newMapGetter(base.Nodes))
	t.Disks = newOverlay(t, diskTable, newMapGetter(base.Disks))
	t.Gateways = newOverlay(t, gatewayTable, newMapGetter(base.Gateways))
	t.Groups = newOverlay(t, groupTable, newMapGetter(base.Groups))
	t.Allocations = newOverlay(t, allocationTable, base.GetAllocation)
	t.Keys = newOverlay(t, KeyTable, base.GetKeyRecord)
	t.Keys.stamp = func(record *KeyRecord) { record.Serial = t.GetChangeSerial() }
	t.recoveryOverlays, t.Groups.stamp = newRecoveryOverlays(t), t.stampGroup
	return t
}

func newOverlay[Key comparable, Record any](t *Transaction, table string, getStored func(Key) *Record) overlay[Key, Record] {
	return overlay[Key, Record]{transaction: t, table: table, getStored: getStored, Pending: map[Key]*Record{}}
}

func newMapGetter[Key comparable, Record any](records map[Key]*Record) func(Key) *Record {
	return func(key Key) *Record { return records[key] }
}

// Get returns nil if the record is absent. The caller must not modify the result.
func (o *overlay[Key, Record]) Get(key Key) *Record {
	if record, isPending := o.Pending[key]; isPending {
		return record
	}
	return o.getStored(key)
}

func (o *overlay[Key, Record]) Put(key Key, record Record) {
	if o.stamp != nil {
		o.stamp(&record)
	}
	o.PutUnchanged(key, record)
}

func (o *overlay[Key, Record]) PutUnchanged(key Key, record Record) {
	o.Pending[key] = &record
	o.addWrite(key, EncodeRecord(record))
}

func (o *overlay[Key, Record]) Remove(key Key) {
	o.Pending[key] = nil
	o.addWrite(key, "")
}

func (o *overlay[Key, Record]) addWrite(key Key, value string) {
	t := o.transaction
	t.addWrite(fmt.Sprintf("%s/%v", o.table, key), value)
	// Nodes store the serial, which moves their positions. If those raised it, an idle cluster would never stop writing.
	if o.table != diskTable {
		t.Header.ChangeSerial = t.GetChangeSerial()
	}
}

// GetChangeSerial returns the serial of this transaction's changes.
func (t *Transaction) GetChangeSerial() uint64 {
	return max(t.Header.ChangeSerial, t.Base.Header.ChangeSerial+1)
}

// PutHeader makes a transaction that changes only the header commit.
func (t *Transaction) PutHeader() { t.addWrite(HeaderKey, EncodeRecord(t.Header)) }

// Scan iterates over the pending records, and over those in stored that they do not replace.
func (o *overlay[Key, Record]) Scan(stored map[Key]*Record) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, record := range o.Pending {
			if record != nil && !yield(record) {
				return
			}
		}
		for key, record := range stored {
			if _, isPending := o.Pending[key]; !isPending && !yield(record) {
				return
			}
		}
	}
}

func (t *Transaction) addWrite(key, value string) {
	t.Writes[key] = value
	t.ByteCount += len(key) + len(value)
}

// EncodeRecord returns record in JSON.
func EncodeRecord(record any) string {
	encoded, err := json.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("encode record of type %T: %v", record, err))
	}
	return string(encoded)
}

// PutNode stores node if it has changed, and dates a change of its state.
func (t *Transaction) PutNode(node cluster.Node) {
	stored := t.Nodes.Get(node.ID)
	if stored != nil && node.StateSerial <= stored.StateSerial {
		node.StateSerial = stored.StateSerial
		if node.State != stored.State {
			node.StateSerial = t.GetChangeSerial()
		}
	}
	if stored == nil || *stored != node {
		t.Nodes.Put(node.ID, node)
		t.Planner = nil
	}
}

// isPlanned reports whether group, which may be nil, can take new allocations.
func (t *Transaction) isPlanned(group *cluster.Group) bool {
	return group != nil && t.Header.IsConfirmed(group) && len(group.ConflictingNodes) == 0
}

// GetPlanner returns a planner for the groups that can take allocations.
func (t *Transaction) GetPlanner() *placement.Planner {
	if t.Planner == nil {
		isUnusable := func(group *cluster.Group) bool { return !t.isPlanned(group) }
		groups := slices.DeleteFunc(slices.Collect(t.Groups.Scan(t.Base.Groups)), isUnusable)
		t.Planner = NewPlanner(t.Nodes.Scan(t.Base.Nodes), slices.Values(groups), t.Base.countAllocations, t.Random)
		t.Planner.SkipGroupIDs(t.Header.LastGroupID)
	}
	t.Planner.SetUsage(t.Usage)
	t.Planner.AvoidNodes(t.FullNodes)
	return t.Planner
}

// NewPlanner returns a planner for nodes and groups.
func NewPlanner(
	nodes iter.Seq[*cluster.Node], groups iter.Seq[*cluster.Group], countAllocations func(cluster.GroupID) int, random *rand.Rand,
) *placement.Planner {
	var entries []cluster.Node
	for node := range nodes {
		entries = append(entries, *node)
	}
	return placement.NewPlanner(entries, slices.Collect(groups), countAllocations, random)
}

// NewRandom returns a generator with a random seed.
func NewRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

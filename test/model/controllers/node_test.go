package controllers

import (
	"fmt"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// disk implements the recovery records of api.Disk.
type disk struct {
	api.Disk
	id, incarnation, position uint64
	records                   map[string][]byte
	catalog                   map[cluster.AllocationID]api.CatalogEntry
	replicas                  map[cluster.GroupID]replica
	// pause stands for the sealed shards.
	pause state.RepairPause
}

func (s *simulation) newDisk() *disk {
	return &disk{
		id: s.random.Uint64(), records: map[string][]byte{},
		catalog: map[cluster.AllocationID]api.CatalogEntry{}, replicas: map[cluster.GroupID]replica{},
	}
}

func (d *disk) copyImage() *disk {
	image := *d
	image.records, image.catalog, image.replicas = maps.Clone(d.records), maps.Clone(d.catalog), maps.Clone(d.replicas)
	return &image
}

func (d *disk) LoadRecoveryRecord(name string) []byte { return d.records[name] }

func (d *disk) WriteRecoveryRecords(records map[string][]byte) uint64 {
	maps.Copy(d.records, records)
	// A position that never moves keeps the keeper from reading the real clock.
	return 0
}

func (d *disk) listCatalog() []api.CatalogEntry {
	return slices.SortedFunc(maps.Values(d.catalog), func(a, b api.CatalogEntry) int { return a.ID.Compare(b.ID) })
}

// node is a machine with its disks and its process.
type node struct {
	*simulation
	id   cluster.NodeID
	peer security.Peer
	// latest is the disk of the last registration, or nil if that is destroyed. other is one that a failed mount can expose.
	mounted, latest, other *disk
	image                  *disk
	// hasOldDisk is set from a return to image until the next registration.
	hasOldDisk, isDeclaredLost bool

	// keeper is nil while the process is stopped.
	keeper       *api.RecordKeeper
	isRegistered bool
	position     api.HistoryPosition
	groups       map[cluster.GroupID]*cluster.Group
}

func (n *node) stopProcess() { n.keeper, n.isRegistered, n.groups = nil, false, nil }

// callLeader starts the process if necessary, and sends its next request.
func (n *node) callLeader() {
	if n.isDeclaredLost {
		return
	}
	if n.keeper == nil {
		var err error
		n.keeper, err = api.LoadRecordKeeper(n.mounted, 0)
		n.requireSuccess(err)
		n.position = n.keeper.CopyRecord().Progress.Position
	}
	if !n.isRegistered {
		n.tryRegistration()
	} else if n.sendHeartbeat() {
		n.synchronizeCatalog()
		n.repairReplicas()
		n.eraseLeftGroups()
	}
}

func (n *node) tryRegistration() {
	c, d := n.leader, n.mounted
	if d.incarnation == 0 {
		// An empty disk first needs a certificate for its name.
		if c.state.Names[state.FormatNameKey(n.peer.Role, n.peer.Name)] == nil {
			return
		}
		if c.addVerifier(recovery.Call{Node: n.id}); !recovery.ReplaceCertificate.IsPermitted(c.state) {
			return
		}
	}
	request := &api.NodeRegistration{Proof: api.StartupProof{
		Previous: d.incarnation, DiskPosition: api.DiskPosition{DiskID: d.id, Incarnation: n.random.Uint64() | 1, Position: d.position},
	}}
	if !c.admitCall(n, recovery.DescribeRegistration(n.id, request)) {
		return
	}
	readable := n.listReadableHistories()
	lostState, err := c.registerNode(n, request.Proof)
	if err != nil {
		return
	}
	if d != n.latest {
		n.other = n.latest
	}
	d.incarnation, n.latest, n.isRegistered, n.hasOldDisk = request.Proof.Incarnation, d, true, false
	n.applyMap(c.buildMap(n))
	if lostState {
		n.recordEvent("registered lost state", n.id)
	}
	n.checkHistoriesStayReadable(readable, fmt.Sprint("the registration of node ", n.id))
}

func (n *node) sendHeartbeat() (isRunning bool) {
	c := n.leader
	if !c.admitCall(n, recovery.Call{Node: n.id, HasPosition: true}) || !c.hasIncarnation(n) {
		n.recordEvent("superseded", n.id)
		n.stopProcess()
		return false
	}
	n.applyMap(c.buildMap(n))
	return true
}

func (n *node) applyMap(delta *api.MapDelta) {
	n.keeper.RecordDelta(delta)
	n.keeper.Store()
	n.mounted.pause = n.leader.state.Header.GetRepairPause()
	n.position, n.groups = delta.GetPosition(), map[cluster.GroupID]*cluster.Group{}
	for _, group := range delta.Groups {
		n.groups[group.ID] = group
	}
}

func (n *node) makeSubmission() *api.RecordSubmission {
	d := n.mounted
	submission := &api.RecordSubmission{RecoveryRecord: n.keeper.CopyRecord(), DiskID: d.id, IsEmptyDisk: d.incarnation == 0}
	if n.isRegistered {
		submission.Running = &api.DiskPosition{DiskID: d.id, Incarnation: d.incarnation, Position: d.position}
	}
	for _, entry := range d.listCatalog() {
		submission.CatalogGroups = append(submission.CatalogGroups, entry.ID.Group)
	}
	return submission
}

func (n *node) synchronizeCatalog() {
	s := n.leader.state
	n.leader.applyChange(func(t *state.Transaction) { recovery.MergeCatalog(t, n.id, n.mounted.listCatalog()) })
	for group := range n.groups {
		for id, record := range s.AllocationsByGroup[group] {
			n.mounted.catalog[id] = api.CatalogEntry{Allocation: record.Allocation}
		}
		for id := range s.Tombstones[group] {
			n.mounted.catalog[id] = api.CatalogEntry{Allocation: api.Allocation{ID: id}, IsDeleted: true}
		}
	}
}

// eraseLeftGroups relies on the verdict alone. A real node also asks the members.
func (n *node) eraseLeftGroups() {
	for _, id := range slices.Sorted(maps.Keys(n.mounted.replicas)) {
		if n.groups[id] != nil {
			continue
		}
		verdict, err := recovery.JudgeGroup(n.leader.state, n.id, n.keeper.MakeGroupQuery(id))
		if err != nil || !verdict.PermitsErasure(n.id) {
			continue
		}
		n.checkErasure(n, id, verdict)
		n.keeper.RecordVerdict(id, verdict)
		n.recordEvent("erased", id, n.id)
		delete(n.mounted.replicas, id)
		maps.DeleteFunc(n.mounted.catalog, func(allocation cluster.AllocationID, _ api.CatalogEntry) bool { return allocation.Group == id })
	}
}

package controllers

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// database is the content of etcd. A clone is a disk image or a backup.
type database struct {
	records  map[string]string
	revision int64
	term     uint64
}

func (d database) clone() database {
	d.records = maps.Clone(d.records)
	return d
}

// controller is the leader. Its methods call the state machines in the order of the server's handlers.
type controller struct {
	*simulation
	database
	state     *state.State
	verifiers recovery.Verifiers
	timers    *membership.Timers
	hasBranch bool
}

func (s *simulation) startController(stored database) {
	c := &controller{simulation: s, database: stored.clone(), state: state.NewState(), timers: membership.NewTimers(replaceAfter)}
	for key, value := range c.records {
		s.requireSuccess(c.state.ApplyRecord(key, []byte(value), c.revision))
	}
	c.term++
	c.state.StartTerm, s.leader = c.term, c
}

func (c *controller) changeLeader() { c.term, c.hasBranch = c.term+1, false }

func (c *controller) commit(change func(*state.Transaction) error) error {
	t := state.NewTransaction(c.state, nil)
	t.Now, t.Random = c.now, c.random
	t.Header.FormatVersion, t.Header.ClusterVersion = state.FormatVersion, wire.MinVersion
	if !c.hasBranch {
		t.StartBranch()
		c.hasBranch = true
	}
	err := change(t)
	if len(t.Writes) > 0 {
		t.PutHeader()
		c.revision++
	}
	for key, value := range t.Writes {
		c.requireSuccess(c.state.ApplyRecord(key, []byte(value), c.revision))
		if c.records[key] = value; value == "" {
			delete(c.records, key)
		}
	}
	return err
}

func (c *controller) applyChange(change func(*state.Transaction)) {
	c.requireSuccess(c.commit(func(t *state.Transaction) error {
		change(t)
		return nil
	}))
}

func (c *controller) storeVerification() {
	if c.verifiers.UpdateHeader(c.state, new(c.state.Header), c.term) {
		c.applyChange(func(t *state.Transaction) {
			c.verifiers.UpdateHeader(t.Base, &t.Header, c.term)
			t.PutHeader()
		})
	}
}

func (c *controller) addVerifier(call recovery.Call) (needsRecords bool) {
	defer c.storeVerification()
	return c.verifiers.RecordCall(c.state, c.term, call)
}

// admitCall obtains the node's records for as long as the state needs them.
func (c *controller) admitCall(n *node, call recovery.Call) (isAdmitted bool) {
	for attempt := 0; c.state.RemovedNodes[n.id] == nil; attempt++ {
		if recovery.CheckPosition(c.state, call, n.position) == nil && !c.addVerifier(call) {
			return true
		}
		if attempt == 2 {
			c.reportViolation("node %d must submit its records without end", n.id)
		}
		if !c.mergeRecords(n) {
			break
		}
	}
	return false
}

func (c *controller) mergeRecords(n *node) (isAdmitted bool) {
	submission := n.makeSubmission()
	c.requireSuccess(recovery.ValidateTopology(&submission.Topology))
	merge := func() {
		if recovery.NeedsMerge(c.state, n.id, submission) {
			c.requireSuccess(c.commit(func(t *state.Transaction) error {
				_, err := recovery.MergeTopology(t, n.peer, submission, 3)
				if err == nil && recovery.MergeRevocations(t, &submission.Revocations) && submission.IsComplete {
					recovery.CompleteSubmission(t, n.peer, submission)
				}
				return err
			}))
		}
	}
	merge()
	c.applyChange(func(t *state.Transaction) {
		recovery.MergeShard(t, &state.Shard{Pause: n.mounted.pause})
		recovery.MergeCatalog(t, n.id, n.mounted.listCatalog())
	})
	submission.IsComplete = true
	merge()
	if c.state.RemovedNodes[n.id] != nil || (n.isRegistered && !c.hasIncarnation(n)) {
		return false
	}
	n.applyMap(c.buildMap(n))
	c.addVerifier(recovery.DescribeSubmission(n.id, submission))
	return true
}

func (c *controller) hasIncarnation(n *node) bool {
	return c.state.Disks[n.id] != nil && c.state.Disks[n.id].Incarnation == n.mounted.incarnation
}

func (c *controller) buildMap(n *node) *api.MapDelta {
	s := c.state
	delta := &api.MapDelta{
		Branch: s.Header.Branch, Revision: s.Revision, ChangeSerial: s.Header.ChangeSerial, IsFull: true,
		Nodes: slices.Collect(maps.Values(s.GetPeers(n.id))), Groups: slices.Collect(maps.Values(s.GroupsByNode[n.id])),
	}
	recovery.CompleteNodeDelta(s, delta, n.peer)
	s.Keys.Ascend(func(record *state.KeyRecord) bool {
		if record.IsRevoked {
			delta.ForNode.RevokedKeys = append(delta.ForNode.RevokedKeys, record.ID)
		}
		return true
	})
	return delta
}

func (c *controller) registerNode(n *node, proof api.StartupProof) (lostState bool, err error) {
	entry := cluster.Node{
		ID: n.id, Name: n.peer.Name, Address: n.peer.Name, FailureDomain: n.peer.Name, CapacityBytes: 1, Up: true, Build: wire.GetBuild(),
	}
	err = c.commit(func(t *state.Transaction) (err error) {
		if t.Names.Get(state.FormatNameKey(n.peer.Role, n.peer.Name)) == nil {
			return api.ErrUnavailable
		}
		lostState, err = membership.StartIncarnation(t, entry, proof, func(id cluster.NodeID) bool { return c.getNode(id).isRegistered })
		return err
	})
	return lostState, err
}

func (c *controller) advanceRecovery() {
	c.storeVerification()
	c.applyChange(func(t *state.Transaction) { recovery.Advance(t) })
	c.applyChange(membership.ApplyDeferredFences)
}

// reconcileGroups stores the nodes' liveness, and takes one step of the membership.
func (c *controller) reconcileGroups() {
	round := &health.Round{Reports: map[cluster.NodeID]health.TimedReport{}}
	for _, n := range c.nodes {
		if n.isRegistered && n.sendHeartbeat() {
			round.Reports[n.id] = health.TimedReport{NodeReport: n.makeReport()}
		}
	}
	c.applyChange(func(t *state.Transaction) {
		for id, stored := range t.Base.Nodes {
			entry := *stored
			_, entry.Up = round.Reports[id]
			t.PutNode(entry)
		}
	})
	step := c.timers.BeginStep(c.state.CopyTopology(), c.now)
	step.Seed, step.Evidence = c.random.Uint64(), &health.Check{First: round, Groups: map[cluster.GroupID]*health.GroupEvidence{}}
	for _, group := range step.ListUnsettledGroups() {
		step.Evidence.Groups[group.ID] = round.GetEvidence(group)
	}
	step.Plan()
	if c.commit(step.StoreConfirmed) == nil {
		for _, event := range step.Events {
			c.recordEvent(event.Message, event.Group, event.Holder)
		}
	}
}

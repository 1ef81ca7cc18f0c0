package server

import (
	"context"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// maxChangeCount bounds the change log. A client that is further behind gets a full map and clears its caches.
const maxChangeCount = 1 << 16

// change names one record that clients may have cached.
type change struct {
	revision int64
	node     cluster.NodeID
	gateway  cluster.GatewayID
	group    cluster.GroupID
	// groupNodes has the group's nodes before and after the change.
	groupNodes        []cluster.NodeID
	deletedAllocation *api.Allocation
	keyID             string
	replacedKey       []byte
	isMaintenance     bool
	isClusterVersion  bool
}

// changeLog has every change above startRevision, in order.
type changeLog struct {
	startRevision int64
	entries       []change
}

func (l *changeLog) append(entry change) {
	if len(l.entries) == maxChangeCount {
		l.startRevision = l.entries[maxChangeCount/2-1].revision
		l.entries = slices.Delete(l.entries, 0, maxChangeCount/2)
	}
	l.entries = append(l.entries, entry)
}

func (l *changeLog) listAfter(revision int64) []change {
	return l.entries[sort.Search(len(l.entries), func(index int) bool { return l.entries[index].revision > revision }):]
}

// buildDelta returns what the caller may see of the changes above request.Revision.
func (s *state) buildDelta(from caller, request *api.MapRequest) *api.MapDelta {
	delta := &api.MapDelta{Branch: s.header.Branch, Revision: s.revision, ChangeSerial: s.header.ChangeSerial}
	// A node gets a map only once the state has everything that the node has.
	delta.IsRecovering = s.header.isRecovering() && from.kind != nodes
	if request.NeedsFullMap || !s.includesPosition(request.GetPosition()) {
		delta.Replaces = new(request.GetPosition())
	}
	// A restore from a backup reuses revisions.
	if delta.Replaces != nil || request.Revision < s.changes.startRevision || request.ChangeSerial < s.header.getRecoverySerial() {
		delta.ClearCaches = true
		s.addFullMap(delta, from)
		return delta
	}
	changes := s.changes.listAfter(request.Revision)
	addInvalidations(delta, from, changes)
	if from.kind == nodes {
		if slices.ContainsFunc(changes, func(entry change) bool { return entry.isMaintenance }) {
			delta.Maintenance = new(s.header.Maintenance)
		}
		s.addChangesForNode(delta, from, changes)
	} else if slices.ContainsFunc(changes, func(entry change) bool { return entry.group != 0 && s.groups[entry.group] == nil }) {
		// Only a full map can drop a group.
		s.addFullMap(delta, from)
		return delta
	}
	for _, entry := range changes {
		switch {
		case entry.isClusterVersion:
			delta.ClusterVersion = s.header.ClusterVersion
		case entry.gateway != 0 && !delta.IsFull:
			delta.Gateways = append(delta.Gateways, *s.gateways[entry.gateway])
		case entry.replacedKey != nil && !delta.IsFull:
			delta.ReplacedKeys = append(delta.ReplacedKeys, entry.replacedKey)
		case entry.node != 0 && from.kind != nodes:
			delta.Nodes = append(delta.Nodes, s.nodes[entry.node])
		case entry.group != 0 && from.kind != nodes:
			delta.Groups = append(delta.Groups, s.groups[entry.group])
		}
	}
	return delta
}

func (s *state) addFullMap(delta *api.MapDelta, from caller) {
	delta.IsFull, delta.ClusterVersion = true, s.header.ClusterVersion
	for _, gateway := range s.gateways {
		delta.Gateways = append(delta.Gateways, *gateway)
	}
	for key := range s.replacedKeys {
		delta.ReplacedKeys = append(delta.ReplacedKeys, []byte(key))
	}
	if from.kind == nodes {
		delta.Maintenance = new(s.header.Maintenance)
		delta.Nodes = slices.Collect(maps.Values(s.getPeers(cluster.NodeID(from.ID))))
		delta.Groups = slices.Collect(maps.Values(s.groupsByNode[cluster.NodeID(from.ID)]))
		return
	}
	delta.Nodes, delta.Groups = slices.Collect(maps.Values(s.nodes)), slices.Collect(maps.Values(s.groups))
}

// addChangesForNode resends the node's small map when one of its groups changes, which also drops groups that it has left.
func (s *state) addChangesForNode(delta *api.MapDelta, from caller, changes []change) {
	id := cluster.NodeID(from.ID)
	if slices.ContainsFunc(changes, func(entry change) bool { return slices.Contains(entry.groupNodes, id) }) {
		s.addFullMap(delta, from)
		return
	}
	if !slices.ContainsFunc(changes, func(entry change) bool { return entry.node != 0 }) {
		return
	}
	peers := s.getPeers(id)
	for _, entry := range changes {
		if peer := peers[entry.node]; peer != nil {
			delta.Nodes = append(delta.Nodes, peer)
		}
	}
}

func addInvalidations(delta *api.MapDelta, from caller, changes []change) {
	for _, entry := range changes {
		switch deleted := entry.deletedAllocation; {
		case entry.keyID != "" && from.kind != users:
			delta.ChangedKeys = append(delta.ChangedKeys, entry.keyID)
		case entry.keyID != "" && entry.keyID == from.Name:
			// The user may have cached an allocation whose deletion it no longer sees.
			delta.ClearCaches = true
		case deleted != nil && from.kind != nodes && (from.kind != users || from.key.Allows(deleted.ID, api.AccessRead)):
			delta.DeletedAllocations = append(delta.DeletedAllocations, deleted.Name)
		}
	}
}

// buildDelta is state.buildDelta for a caller that may have the map. The mirror must be synchronized if it lacks the caller's position.
func (c *controller) buildDelta(from caller, request *api.MapRequest, isFinal bool) (*api.MapDelta, error) {
	c.mirror.mutex.RLock()
	defer c.mirror.mutex.RUnlock()
	s := c.mirror.state
	if err := s.checkPosition(from, request.GetPosition()); err != nil {
		return nil, err
	}
	// A recovery can reveal that a registration was accepted on an old record, and then adds the node's groups to its map.
	if from.kind == nodes && request.Incarnation != 0 {
		if err := checkIncarnation(from, s.disks[cluster.NodeID(from.ID)], request.Incarnation); err != nil {
			return nil, err
		}
	}
	delta := s.buildDelta(from, request)
	if isFinal || !delta.IsEmpty() {
		s.addNodeDelta(delta, from)
	}
	return delta, nil
}

func (c *controller) getMap(ctx context.Context, from caller, request *api.MapRequest) (*api.MapDelta, error) {
	c.peers.refreshes.recordRefresh(ctx, from, request)
	return c.buildDelta(from, request, true)
}

func (c *controller) watchMap(ctx context.Context, from caller, request *api.MapRequest) (*api.MapDelta, error) {
	return c.waitForDelta(ctx, from, *request, api.WatchMapEndpoint.Wait)
}

// waitForDelta returns the first delta that is not empty, or an empty one after timeout or a change of leader.
func (c *controller) waitForDelta(ctx context.Context, from caller, request api.MapRequest, timeout time.Duration) (*api.MapDelta, error) {
	expired, leaderChanged := time.After(timeout), c.member.etcd.Server.LeaderChangedNotify()
	for isFinal := false; ; {
		changed := c.mirror.changed.getChannel()
		var roundStarted <-chan struct{}
		var reportRequests []*api.ReportRequest
		var requestReleased <-chan time.Time
		if collector := c.getReportCollector(from); collector != nil {
			roundStarted = collector.roundStarted.getChannel()
			reportRequests, requestReleased = collector.listRequests(cluster.NodeID(from.ID), request.ReportRound)
		}
		delta, err := c.buildDelta(from, &request, isFinal || len(reportRequests) > 0)
		if err != nil {
			return nil, err
		}
		delta.ReportRequests = reportRequests
		if isFinal || !delta.IsEmpty() {
			return delta, nil
		}
		request.SetPosition(delta.GetPosition())
		select {
		case <-changed:
		case <-roundStarted:
		case <-requestReleased:
		case <-leaderChanged:
			isFinal = true
		case <-expired:
			isFinal = true
		case <-ctx.Done():
			return nil, api.NewError(api.ErrUnavailable, "poll was canceled")
		}
	}
}

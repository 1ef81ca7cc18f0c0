package server

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/recovery"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// buildDelta returns what the caller may see of the changes above request.Revision.
func buildDelta(s *state.State, from caller, request *api.MapRequest) *api.MapDelta {
	delta := &api.MapDelta{Branch: s.Header.Branch, Revision: s.Revision, ChangeSerial: s.Header.ChangeSerial}
	// A node gets a map only once the state has everything that the node has.
	delta.IsRecovering = s.Header.Recovery.IsActive && from.kind != nodes
	if request.NeedsFullMap || !s.IncludesPosition(request.GetPosition()) {
		delta.Replaces = new(request.GetPosition())
	}
	// A restore from a backup reuses revisions.
	if delta.Replaces != nil || request.Revision < s.Changes.StartRevision || request.ChangeSerial < s.Header.GetRecoverySerial() {
		delta.ClearCaches = true
		addFullMap(s, delta, from)
		return delta
	}
	changes := s.Changes.ListAfter(request.Revision)
	addInvalidations(delta, from, changes)
	if from.kind == nodes {
		if slices.ContainsFunc(changes, func(entry state.Change) bool { return entry.IsMaintenance }) {
			delta.Maintenance = new(s.Header.Maintenance)
		}
		addChangesForNode(s, delta, from, changes)
	} else if slices.ContainsFunc(changes, func(entry state.Change) bool { return entry.Group != 0 && s.Groups[entry.Group] == nil }) {
		// Only a full map can drop a group.
		addFullMap(s, delta, from)
		return delta
	}
	for _, entry := range changes {
		switch {
		case entry.IsClusterVersion:
			delta.ClusterVersion = s.Header.ClusterVersion
		case entry.Gateway != 0 && !delta.IsFull:
			delta.Gateways = append(delta.Gateways, *s.Gateways[entry.Gateway])
		case entry.ReplacedKey != nil && !delta.IsFull:
			delta.ReplacedKeys = append(delta.ReplacedKeys, entry.ReplacedKey)
		case entry.Node != 0 && from.kind != nodes:
			delta.Nodes = append(delta.Nodes, s.Nodes[entry.Node])
		case entry.Group != 0 && from.kind != nodes:
			delta.Groups = append(delta.Groups, s.Groups[entry.Group])
		}
	}
	return delta
}

func addFullMap(s *state.State, delta *api.MapDelta, from caller) {
	delta.IsFull, delta.ClusterVersion = true, s.Header.ClusterVersion
	for _, gateway := range s.Gateways {
		delta.Gateways = append(delta.Gateways, *gateway)
	}
	for key := range s.ReplacedKeys {
		delta.ReplacedKeys = append(delta.ReplacedKeys, []byte(key))
	}
	if from.kind == nodes {
		delta.Maintenance = new(s.Header.Maintenance)
		delta.Nodes = slices.Collect(maps.Values(s.GetPeers(cluster.NodeID(from.ID))))
		delta.Groups = slices.Collect(maps.Values(s.GroupsByNode[cluster.NodeID(from.ID)]))
		return
	}
	delta.Nodes, delta.Groups = slices.Collect(maps.Values(s.Nodes)), slices.Collect(maps.Values(s.Groups))
}

// addChangesForNode resends the node's small map when one of its groups changes, which also drops groups that it has left.
func addChangesForNode(s *state.State, delta *api.MapDelta, from caller, changes []state.Change) {
	id := cluster.NodeID(from.ID)
	if slices.ContainsFunc(changes, func(entry state.Change) bool { return slices.Contains(entry.GroupNodes, id) }) {
		addFullMap(s, delta, from)
		return
	}
	if !slices.ContainsFunc(changes, func(entry state.Change) bool { return entry.Node != 0 }) {
		return
	}
	peers := s.GetPeers(id)
	for _, entry := range changes {
		if peer := peers[entry.Node]; peer != nil {
			delta.Nodes = append(delta.Nodes, peer)
		}
	}
}

func addInvalidations(delta *api.MapDelta, from caller, changes []state.Change) {
	for _, entry := range changes {
		switch deleted := entry.DeletedAllocation; {
		case entry.KeyID != "" && from.kind != users:
			delta.ChangedKeys = append(delta.ChangedKeys, entry.KeyID)
		case entry.KeyID != "" && entry.KeyID == from.Name:
			// The user may have cached an allocation whose deletion it no longer sees.
			delta.ClearCaches = true
		case deleted != nil && from.kind != nodes && (from.kind != users || from.key.Allows(deleted.ID, api.AccessRead)):
			delta.DeletedAllocations = append(delta.DeletedAllocations, deleted.Name)
		}
	}
}

// buildDelta is state.buildDelta for a caller that may have the map. The mirror must be synchronized if it lacks the caller's position.
func (c *controller) buildDelta(from caller, request *api.MapRequest, isFinal bool) (*api.MapDelta, error) {
	c.mirror.Mutex.RLock()
	defer c.mirror.Mutex.RUnlock()
	s := c.mirror.State
	if err := checkPosition(s, from, request.GetPosition()); err != nil {
		return nil, err
	}
	// A recovery can reveal that a registration was accepted on an old record, and then adds the node's groups to its map.
	if from.kind == nodes && request.Incarnation != 0 {
		if err := checkIncarnation(from, s.Disks[cluster.NodeID(from.ID)], request.Incarnation); err != nil {
			return nil, err
		}
	}
	delta := buildDelta(s, from, request)
	if isFinal || !delta.IsEmpty() {
		addNodeDelta(s, delta, from)
	}
	return delta, nil
}

func (c *controller) getMap(ctx context.Context, from caller, request *api.MapRequest) (*api.MapDelta, error) {
	c.peers.Refreshes.RecordRefresh(getProcess(from), getConnection(ctx).remoteAddress, request)
	return c.buildDelta(from, request, true)
}

func (c *controller) watchMap(ctx context.Context, from caller, request *api.MapRequest) (*api.MapDelta, error) {
	return c.waitForDelta(ctx, from, *request, api.WatchMapEndpoint.Wait)
}

// waitForDelta returns the first delta that is not empty, or an empty one after timeout or a change of leader.
func (c *controller) waitForDelta(ctx context.Context, from caller, request api.MapRequest, timeout time.Duration) (*api.MapDelta, error) {
	expired, leaderChanged := time.After(timeout), c.member.WatchLeader()
	for isFinal := false; ; {
		changed := c.mirror.Changed.GetChannel()
		var roundStarted <-chan struct{}
		var reportRequests []*api.ReportRequest
		var requestReleased <-chan time.Time
		if collector := c.getReportCollector(from); collector != nil {
			roundStarted = collector.RoundStarted.GetChannel()
			reportRequests, requestReleased = collector.ListRequests(cluster.NodeID(from.ID), request.ReportRound)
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

// checkPosition keeps a map from a process that has seen a later state.
func checkPosition(s *state.State, from caller, position api.HistoryPosition) error {
	if from.kind != nodes {
		return checkClientPosition(s, position)
	}
	return recovery.CheckPosition(s, recovery.Call{Node: cluster.NodeID(from.ID)}, position)
}

// checkClientPosition makes a client that has seen a later state keep it until the nodes have been heard, since it has no records to offer.
func checkClientPosition(s *state.State, position api.HistoryPosition) error {
	if s.IncludesPosition(position) || recovery.ReplaceLaterMap.IsPermitted(s) {
		return nil
	}
	return api.NewError(api.ErrUnavailable, "the controllers lack changes that this client has seen, and wait for the nodes")
}

package server

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/resource"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// The clients of a controller reconnect at one for each reconnectInterval, so that their handshakes delay no node's heartbeat.
// A client that needs the controllers meanwhile calls them at once.
const (
	reconnectInterval  = 2 * time.Millisecond
	maxReconnectPeriod = 20 * time.Second
	// gatewayDelayDivisor gives the share of that period over which they learn that a gateway has started or stopped.
	gatewayDelayDivisor = 10
)

const maxReservedConnections = 3000

// getReconnectPeriod also counts the keys, because the first clients after a start would otherwise get no delay for the next failure.
func (c *controller) getReconnectPeriod(s *state.State) time.Duration {
	clientCount := max(int(c.watchCount.Load()), s.Keys.Len()/len(c.peers.Config.Peers))
	return min(time.Duration(clientCount)*reconnectInterval, maxReconnectPeriod)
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
	delta.ReconnectPeriod = c.getReconnectPeriod(s)
	if isFinal || !delta.IsEmpty() {
		addNodeDelta(s, delta, from)
	}
	return delta, nil
}

func (c *controller) getMap(ctx context.Context, from caller, request *api.MapRequest) (*api.MapDelta, error) {
	c.peers.Clients.RecordReport(getConnection(ctx).remoteAddress, request.Client)
	c.peers.Refreshes.RecordRefresh(getProcess(from), getConnection(ctx).remoteAddress, request)
	return c.buildDelta(from, request, true)
}

// getMaxWatchCount leaves a quarter of the port's connections, or maxReservedConnections, to nodes, gateways, logins and lookups.
func (c *controller) getMaxWatchCount() int {
	connectionCount := resource.CountControllerDescriptors()
	return cmp.Or(c.maxWatchCount, connectionCount-min(connectionCount/4, maxReservedConnections))
}

func (c *controller) watchMap(ctx context.Context, from caller, request *api.MapRequest) (*api.MapDelta, error) {
	c.peers.Clients.RecordReport(getConnection(ctx).remoteAddress, request.Client)
	watchCount := c.watchCount.Add(1)
	defer c.watchCount.Add(-1)
	// A client of release 0.2.0 would repeat its poll at once.
	if int(watchCount) <= c.getMaxWatchCount() || from.build.MaxVersion < 5 {
		return c.waitForDelta(ctx, from, *request, api.WatchMapEndpoint.Wait)
	}
	delta, err := c.buildDelta(from, request, true)
	if err == nil {
		delta.IsCrowded = true
	}
	return delta, err
}

// waitForDelta returns the first delta that is not empty, or an empty one after timeout or a change of leader.
func (c *controller) waitForDelta(ctx context.Context, from caller, request api.MapRequest, timeout time.Duration) (*api.MapDelta, error) {
	deadline, expired, leaderChanged := time.Now().Add(timeout), time.After(timeout), c.member.WatchLeader()
	watchChanges, stopWatching := c.subscribeToChanges(from, request.Subscription)
	defer stopWatching()
	for isFinal, isDelayed := false, false; ; {
		changed := watchChanges()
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
		switch {
		case !isFinal && from.kind == users && hasOnlyGateways(delta):
			// Every client needs this change. The delay spreads their next polls, and lets the changes of a restart share a delta.
			if !isDelayed {
				isDelayed, expired = true, time.After(min(rand.N(delta.ReconnectPeriod/gatewayDelayDivisor+1), time.Until(deadline)))
			}
		case isFinal || !delta.IsEmpty():
			return delta, nil
		default:
			request.SetPosition(delta.GetPosition())
		}
		select {
		case <-changed:
		case <-roundStarted:
		case <-requestReleased:
		case <-leaderChanged:
			// A heartbeat must find the new leader at once.
			isFinal, leaderChanged = from.kind&(nodes|gateways) != 0, nil
			if !isDelayed {
				expired = time.After(min(rand.N(delta.ReconnectPeriod+1), time.Until(deadline)))
			}
		case <-expired:
			isFinal = true
		case <-ctx.Done():
			return nil, api.NewError(api.ErrUnavailable, "poll was canceled")
		}
	}
}

// hasOnlyGateways is false for the removal of a gateway, which revokes a certificate.
func hasOnlyGateways(delta *api.MapDelta) bool {
	rest := *delta
	rest.Gateways = slices.DeleteFunc(slices.Clone(delta.Gateways), func(gateway cluster.Gateway) bool { return !gateway.IsRemoved })
	return len(delta.Gateways) > 0 && rest.IsEmpty()
}

// subscribeToChanges returns a function whose channel signals the next change that may concern the caller.
// Users are so many that each is woken only by its own topics.
func (c *controller) subscribeToChanges(from caller, subscription *api.Subscription) (watch func() <-chan struct{}, stop func()) {
	if from.kind != users || subscription == nil {
		return c.mirror.Changed.GetChannel, func() {}
	}
	signal := make(chan struct{}, 1)
	topics := etcdmember.ReadState(c.mirror, func(s *state.State) []state.Topic { return listTopics(s, from, subscription) })
	return func() <-chan struct{} { return signal }, c.mirror.Polls.Subscribe(signal, topics...)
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

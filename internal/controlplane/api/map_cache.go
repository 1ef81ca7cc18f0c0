package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	// minPollInterval lets a burst of changes share one delta.
	minPollInterval = 50 * time.Millisecond
	// refusedPollInterval paces a client that the controllers refuse, such as one with a revoked key.
	refusedPollInterval = 10 * time.Second
	// fallbackRefreshInterval paces the refreshes of a process whose heartbeat is overdue.
	fallbackRefreshInterval = time.Second
)

type mapView struct {
	clusterMap *cluster.Map
	replaced   chan struct{}
}

// GetMap returns the cached map without locking.
func (c *Client) GetMap() *cluster.Map { return c.view.Load().clusterMap }

// WatchMap returns the cached map, and a channel that is closed when a different one replaces it.
func (c *Client) WatchMap() (*cluster.Map, <-chan struct{}) {
	view := c.view.Load()
	return view.clusterMap, view.replaced
}

// GetGroup implements wire.Directory without locking.
func (c *Client) GetGroup(id cluster.GroupID) *cluster.Group { return c.GetMap().Groups[id] }

// GetRunID implements wire.Directory without locking.
func (c *Client) GetRunID(id cluster.NodeID) cluster.RunID { return c.GetMap().GetRunID(id) }

// RequestRefresh implements wire.Directory. It never blocks, and is rate-limited.
func (c *Client) RequestRefresh() { wait.SendSignal(c.refreshRequests) }

// Refresh returns once the map includes every change that was committed before the call.
func (c *Client) Refresh(ctx context.Context) error {
	for {
		if isCovered, err := c.pollMap(ctx, GetMapEndpoint); isCovered || err != nil {
			return err
		}
	}
}

func (c *Client) newMapRequest() *MapRequest {
	request := &MapRequest{Incarnation: c.incarnation, GatewayReport: c.gatewayReport.Load()}
	request.IsLowOnSpace, request.IsDiskHung = c.isLowOnSpace.Load(), c.isDiskHung.Load()
	c.deltaMutex.Lock()
	defer c.deltaMutex.Unlock()
	request.Latencies, request.Client = c.latencies.GetRates(), c.reporter.makeReport()
	request.SetPosition(c.historyPosition)
	c.subscriber.completeRequest(request)
	return request
}

func (c *Client) getPosition() HistoryPosition {
	c.deltaMutex.Lock()
	defer c.deltaMutex.Unlock()
	return c.historyPosition
}

// pollMap reports whether the map now has all that the answer had. A concurrent poll for another subscription can prevent that.
func (c *Client) pollMap(ctx context.Context, endpoint Endpoint[MapRequest, MapDelta]) (isCovered bool, err error) {
	request := c.newMapRequest()
	delta, err := call(ctx, c.transport, endpoint, request)
	if err != nil {
		return false, err
	}
	c.transport.reconnectPeriod.Store(int64(delta.ReconnectPeriod))
	if delta.IsCrowded {
		defer c.waitDisconnected(ctx)
	}
	if request.Subscription == nil || delta.IsSubscribed {
		return c.applySubscribedDelta(delta, request.Subscription.getSize()), nil
	}
	// The controller knows no subscriptions, so its delta applies only to the whole map.
	c.subscriber.requireWholeMap()
	return delta.IsFull && c.applySubscribedDelta(delta, wholeMapSize), nil
}

// waitDisconnected replaces the time for which a controller would have held a poll. A call meanwhile connects again.
func (c *Client) waitDisconnected(ctx context.Context) {
	// The connection counts as idle only shortly after its last reply.
	wait.Sleep(ctx, minPollInterval)
	c.transport.client.CloseIdleConnections()
	wait.Sleep(ctx, WatchMapEndpoint.Wait/2+rand.N(WatchMapEndpoint.Wait/2))
}

// startWatching repeats poll, and serves RequestRefresh, until Close.
func (c *Client) startWatching(poll func() error) {
	polled := make(chan struct{}, 1)
	c.workers.Go(func() { c.runPolls(poll, polled) })
	if c.credentials.Self.Role != security.RoleAccessKey {
		c.workers.Go(func() { c.refreshWithoutHeartbeats(polled) })
	}
	c.workers.Go(func() {
		for wait.ReceiveSignal(c.lifetime, c.refreshRequests) {
			if err := c.Refresh(c.lifetime); err != nil {
				c.logger.Debug("cluster map refresh failed", "error", err)
			}
			wait.Sleep(c.lifetime, minPollInterval)
		}
	})
}

// refreshWithoutHeartbeats requests refreshes while polled is silent. Only the leader serves
// heartbeats, and a process that reaches only followers must still learn of revocations.
func (c *Client) refreshWithoutHeartbeats(polled <-chan struct{}) {
	heartbeatTimeout := HeartbeatEndpoint.Wait + fallbackRefreshInterval
	for timeout := heartbeatTimeout; ; {
		select {
		case <-polled:
			c.revocations.isHeartbeatOverdue.Store(false)
			timeout = heartbeatTimeout
		case <-time.After(timeout):
			c.revocations.isHeartbeatOverdue.Store(true)
			c.RequestRefresh()
			timeout = fallbackRefreshInterval
		case <-c.lifetime.Done():
			return
		}
	}
}

// runPolls signals polled after each successful poll.
func (c *Client) runPolls(poll func() error, polled chan struct{}) {
	for wasFailing := false; c.lifetime.Err() == nil; {
		start, interval := time.Now(), minPollInterval
		err := poll()
		if errors.Is(err, ErrSuperseded) || errors.Is(err, ErrCertificateReplaced) {
			c.supersededCause = err
			close(c.superseded)
			return
		}
		if err != nil && !wasFailing && c.lifetime.Err() == nil {
			c.logger.Warn("cannot follow the cluster map; using the cached one", "error", err)
		}
		if err == nil {
			wait.SendSignal(polled)
		}
		wasFailing = err != nil
		if wasFailing && !isRetryable(err) {
			interval = refusedPollInterval
		}
		if remaining := interval - time.Since(start); remaining > 0 {
			wait.Sleep(c.lifetime, remaining)
		}
	}
}

// applyDelta takes a delta of a process that has no subscription.
func (c *Client) applyDelta(delta *MapDelta) { c.applySubscribedDelta(delta, wholeMapSize) }

// applySubscribedDelta ignores a delta that a concurrent poll has overtaken. Any other covers at least the revisions
// that are missing, because the revision only rises. It reports whether the map then has all of delta.
func (c *Client) applySubscribedDelta(delta *MapDelta, subscriptionSize int) (isCovered bool) {
	c.deltaMutex.Lock()
	defer c.deltaMutex.Unlock()
	own := c.historyPosition
	order := cmp.Or(cmp.Compare(delta.ChangeSerial, own.ChangeSerial), cmp.Compare(delta.Revision, own.Revision))
	if delta.Replaces != nil && *delta.Replaces == own {
		order = 1
	}
	// A delta for fewer allocations than the map has would advance the position past the changes of the others.
	loadedSize, _ := c.subscriber.getProgress()
	if order <= 0 && subscriptionSize <= loadedSize {
		return true
	} else if order < 0 || subscriptionSize < loadedSize {
		return false
	}
	if delta.ClearCaches {
		// A key has no fallback, because it may be revoked.
		c.keys.clear()
		c.mustClearAllocations = true
	}
	if delta.ClearCaches || delta.HasRenames {
		c.owners.expireAll()
	}
	// Recovering controllers cannot resolve every name yet. The cached ones stay usable, since members report a deleted ID.
	if c.mustClearAllocations && !delta.IsRecovering {
		c.allocations.expireAll()
		c.mustClearAllocations = false
	}
	c.allocations.invalidate(delta.DeletedAllocations...)
	c.keys.invalidate(delta.ChangedKeys...)
	if c.observeDelta != nil {
		c.observeDelta(delta)
	}
	if delta.HasMapChanges() {
		previous := c.view.Swap(&mapView{clusterMap: mergeDelta(c.GetMap(), delta), replaced: make(chan struct{})})
		close(previous.replaced)
	}
	c.historyPosition = delta.GetPosition()
	encoded, _ := json.Marshal(c.historyPosition) // It has only integers.
	c.transport.position.Store(new(string(encoded)))
	c.subscriber.setLoadedSize(subscriptionSize)
	return true
}

func mergeDelta(base *cluster.Map, delta *MapDelta) *cluster.Map {
	// Controllers that are recovering may not have learned of a raise yet.
	groups, clusterVersion := delta.Groups, max(base.ClusterVersion, delta.ClusterVersion)
	if delta.IsRecovering {
		groups = slices.DeleteFunc(slices.Clone(groups), func(group *cluster.Group) bool {
			own := base.Groups[group.ID]
			return own != nil && own.IsNewerThan(group)
		})
		if delta.IsFull {
			base = &cluster.Map{Nodes: base.Nodes, Groups: base.Groups, ReplacedKeys: base.ReplacedKeys}
		}
	} else if delta.IsFull {
		base = &cluster.Map{}
	}
	gateways := slices.Concat(delta.Gateways, base.Gateways)
	slices.SortStableFunc(gateways, func(a, b cluster.Gateway) int { return cmp.Compare(a.ID, b.ID) })
	return &cluster.Map{
		ClusterVersion: clusterVersion,
		Maintenance:    *cmp.Or(delta.Maintenance, &base.Maintenance),
		Nodes:          mergeEntries(base.Nodes, delta.Nodes, func(node *cluster.Node) cluster.NodeID { return node.ID }),
		Groups:         mergeEntries(base.Groups, groups, func(group *cluster.Group) cluster.GroupID { return group.ID }),
		ReplacedKeys:   mergeEntries(base.ReplacedKeys, delta.ReplacedKeys, func(key []byte) string { return string(key) }),
		Gateways:       slices.CompactFunc(gateways, func(a, b cluster.Gateway) bool { return a.ID == b.ID }),
	}
}

func mergeEntries[ID comparable, Entry any](base map[ID]Entry, changes []Entry, getID func(Entry) ID) map[ID]Entry {
	if len(changes) == 0 {
		return base
	}
	merged := make(map[ID]Entry, max(len(base), len(changes)))
	maps.Copy(merged, base)
	for _, entry := range changes {
		merged[getID(entry)] = entry
	}
	return merged
}

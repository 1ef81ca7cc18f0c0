package server

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// heartbeatTimeout covers one held heartbeat, and a failover from a paused leader.
	heartbeatTimeout = 8 * time.Second
	// disconnectTimeout applies once a heartbeat's connection closes, as it does when a process exits.
	disconnectTimeout = time.Second
	monitorInterval   = 250 * time.Millisecond
	// startingGatewayWait is how long a heartbeat without a report is held, so that the first report arrives promptly.
	startingGatewayWait = 50 * time.Millisecond
	// maxMonitorGap between two checks means that this controller was paused, or was not the leader.
	maxMonitorGap = 2 * time.Second
)

// process identifies a node or a gateway.
type process struct {
	role security.Role
	id   uint32
}

func getProcess(from caller) process { return process{from.Role, from.ID} }

// lease is the time until which a process counts as up, and the client's address of the connection that renewed it last.
type lease struct {
	deadline      time.Time
	remoteAddress string
}

// liveness is the leader's soft state. Only changes between up and down are stored.
type liveness struct {
	mutex  sync.Mutex
	leases map[process]lease
	// defaultDeadline applies to a process without a heartbeat since the last reset.
	defaultDeadline time.Time
	// leadershipStart is the time of the last reset, and lastCheck that of the monitor's last check.
	leadershipStart, lastCheck time.Time
}

func newLiveness() *liveness { return &liveness{leases: map[process]lease{}} }

// recordCheck resets the leases if this controller was paused, or was not the leader.
func (l *liveness) recordCheck(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.lastCheck) > maxMonitorGap {
		clear(l.leases)
		l.leadershipStart, l.defaultDeadline = now, now.Add(heartbeatTimeout)
	}
	l.lastCheck = now
}

// getLeadershipStart returns now if the monitor has yet to notice the leadership.
func (l *liveness) getLeadershipStart(now time.Time) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.lastCheck) > maxMonitorGap {
		return now
	}
	return l.leadershipStart
}

// recordHeartbeat takes the context of a request of p.
func (l *liveness) recordHeartbeat(ctx context.Context, p process) lease {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.leases[p] = lease{time.Now().Add(heartbeatTimeout), getConnection(ctx).remoteAddress}
	return l.leases[p]
}

// shortenLeases limits each lease that satisfies isDisconnected to disconnectTimeout.
func (l *liveness) shortenLeases(isDisconnected func(lease) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	deadline := time.Now().Add(disconnectTimeout)
	for p, current := range l.leases {
		if isDisconnected(current) && deadline.Before(current.deadline) {
			l.leases[p] = lease{deadline: deadline}
		}
	}
}

// handleConnectionState notices a process that exits between two heartbeats, when it has no request to cancel.
func (l *liveness) handleConnectionState(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		remoteAddress := conn.RemoteAddr().String()
		l.shortenLeases(func(current lease) bool { return current.remoteAddress == remoteAddress })
	}
}

// isUp returns wasUp while there is no evidence either way.
func (l *liveness) isUp(p process, wasUp bool, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if current, isKnown := l.leases[p]; isKnown {
		return now.Before(current.deadline)
	}
	return wasUp && now.Before(l.defaultDeadline)
}

// isConnected is false as soon as the node's heartbeat has lost its connection.
func (l *liveness) isConnected(id cluster.NodeID) bool {
	return l.isUp(process{security.RoleNode, uint32(id)}, false, time.Now().Add(disconnectTimeout))
}

// monitorLiveness stores changes of liveness while this controller leads.
func (c *controller) monitorLiveness(ctx context.Context) error {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		if c.checkReadiness(leaderOnly) != nil {
			continue
		}
		now := time.Now()
		c.liveness.recordCheck(now)
		if err := c.storeLiveness(ctx, now); err != nil && ctx.Err() == nil {
			c.logger.Warn("cannot store liveness", "error", err)
		}
	}
}

func (c *controller) storeLiveness(ctx context.Context, now time.Time) error {
	isNeeded := readState(c.mirror, func(s *state) bool { return len(c.updateLiveness(newTransaction(s, nil), now)) > 0 })
	if !isNeeded {
		return nil
	}
	changes, err := writeWithReply(ctx, c.writer, func(t *transaction) (map[string]bool, error) { return c.updateLiveness(t, now), nil })
	if err != nil {
		return err
	}
	for name, isUp := range *changes {
		c.logger.Info("liveness changed", "process", name, "up", isUp)
	}
	return nil
}

// updateLiveness returns the new liveness of each process that it changed.
func (c *controller) updateLiveness(t *transaction, now time.Time) map[string]bool {
	changes := map[string]bool{}
	for stored := range t.nodes.scan(t.base.nodes) {
		node, id := *stored, stored.ID
		if isUp := c.liveness.isUp(process{security.RoleNode, uint32(id)}, node.Up, now); isUp != node.Up && node.State != cluster.NodeRemoved {
			node.Up, changes[formatNameKey(security.RoleNode, node.Name)] = isUp, isUp
			t.putNode(node)
		}
	}
	for stored := range t.gateways.scan(t.base.gateways) {
		gateway, id := *stored, stored.ID
		if isUp := c.liveness.isUp(process{security.RoleGateway, uint32(id)}, gateway.Up, now); isUp != gateway.Up && !gateway.IsRemoved {
			gateway.Up, changes[formatNameKey(security.RoleGateway, gateway.Name)] = isUp, isUp
			t.gateways.put(id, gateway)
		}
	}
	return changes
}

// handleHeartbeat is a long poll of the map, whose arrival proves that the process is up.
func (c *controller) handleHeartbeat(ctx context.Context, from caller, request *api.MapRequest) (*api.MapDelta, error) {
	if err := c.admitPosition(ctx, from, request.GetPosition()); err != nil {
		return nil, err
	}
	if from.kind == nodes {
		if err := c.verifyIncarnation(ctx, from, request.Incarnation); err != nil {
			return nil, err
		}
	}
	c.overview.recordHeartbeat(getProcess(from), request)
	// A node whose disk hangs keeps following the map, but its lease ends, so that it is replaced like any node that is down.
	var renewed lease
	if !request.IsDiskHung {
		renewed = c.liveness.recordHeartbeat(ctx, getProcess(from))
	}
	timeout := api.HeartbeatEndpoint.Wait
	if from.kind == gateways && request.GatewayReport == nil {
		timeout = startingGatewayWait
	}
	delta, err := c.waitForDelta(ctx, from, *request, timeout)
	if ctx.Err() != nil {
		// The connection may have closed before the renewal. A later heartbeat's lease stays.
		c.liveness.shortenLeases(func(current lease) bool { return current == renewed })
	}
	return delta, err
}

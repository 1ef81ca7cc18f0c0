package health

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	// HeartbeatTimeout covers one held heartbeat, and a failover from a paused leader.
	HeartbeatTimeout = 8 * time.Second
	// DisconnectTimeout applies once a heartbeat's connection closes, as it does when a process exits.
	DisconnectTimeout = time.Second
	// MonitorInterval is the time between two checks of the leases.
	MonitorInterval = 250 * time.Millisecond
	// StartingGatewayWait is how long a heartbeat without a report is held, so that the first report arrives promptly.
	StartingGatewayWait = 50 * time.Millisecond
	// MaxMonitorGap between two checks means that this controller was paused, or was not the leader.
	MaxMonitorGap = 2 * time.Second
)

// Lease is the time until which a process counts as up, and the client's address of the connection that renewed it last.
type Lease struct {
	deadline      time.Time
	remoteAddress string
}

// liveness is the leader's soft state. Only changes between up and down are stored.
type liveness struct {
	mutex  sync.Mutex
	leases map[state.Process]Lease
	// defaultDeadline applies to a process without a heartbeat since the last reset.
	defaultDeadline time.Time
	// leadershipStart is the time of the last reset, and lastCheck that of the monitor's last check.
	leadershipStart, lastCheck time.Time
}

func newLiveness() *liveness { return &liveness{leases: map[state.Process]Lease{}} }

// RecordCheck resets the leases if this controller was paused, or was not the leader.
func (l *liveness) RecordCheck(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.lastCheck) > MaxMonitorGap {
		clear(l.leases)
		l.leadershipStart, l.defaultDeadline = now, now.Add(HeartbeatTimeout)
	}
	l.lastCheck = now
}

// GetLeadershipStart returns now if the monitor has yet to notice the leadership.
func (l *liveness) GetLeadershipStart(now time.Time) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.lastCheck) > MaxMonitorGap {
		return now
	}
	return l.leadershipStart
}

// RecordHeartbeat renews the lease of p, whose request came from remoteAddress.
func (l *liveness) RecordHeartbeat(p state.Process, remoteAddress string) Lease {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.leases[p] = Lease{time.Now().Add(HeartbeatTimeout), remoteAddress}
	return l.leases[p]
}

// ShortenLeases limits each lease that satisfies isDisconnected to DisconnectTimeout.
func (l *liveness) ShortenLeases(isDisconnected func(Lease) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	deadline := time.Now().Add(DisconnectTimeout)
	for p, current := range l.leases {
		if isDisconnected(current) && deadline.Before(current.deadline) {
			l.leases[p] = Lease{deadline: deadline}
		}
	}
}

// HandleConnectionState notices a process that exits between two heartbeats, when it has no request to cancel.
func (l *liveness) HandleConnectionState(conn net.Conn, connectionState http.ConnState) {
	if connectionState == http.StateClosed {
		remoteAddress := conn.RemoteAddr().String()
		l.ShortenLeases(func(current Lease) bool { return current.remoteAddress == remoteAddress })
	}
}

// IsUp returns wasUp while there is no evidence either way.
func (l *liveness) IsUp(p state.Process, wasUp bool, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if current, isKnown := l.leases[p]; isKnown {
		return now.Before(current.deadline)
	}
	return wasUp && now.Before(l.defaultDeadline)
}

// IsConnected is false as soon as the node's heartbeat has lost its connection.
func (l *liveness) IsConnected(id cluster.NodeID) bool {
	return l.IsUp(state.Process{Role: security.RoleNode, ID: uint32(id)}, false, time.Now().Add(DisconnectTimeout))
}

// MonitorLiveness stores changes of liveness while this controller leads.
func (m *Monitor) MonitorLiveness(ctx context.Context) error {
	ticker := time.NewTicker(MonitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		if m.peers.CheckLeading() != nil {
			continue
		}
		now := time.Now()
		m.Liveness.RecordCheck(now)
		if err := m.storeLiveness(ctx, now); err != nil && ctx.Err() == nil {
			m.logger.Warn("cannot store liveness", "error", err)
		}
	}
}

func (m *Monitor) storeLiveness(ctx context.Context, now time.Time) error {
	isNeeded := etcdmember.ReadState(m.mirror,
		func(s *state.State) bool { return len(m.updateLiveness(state.NewTransaction(s, nil), now)) > 0 })
	if !isNeeded {
		return nil
	}
	changes, err := etcdmember.WriteWithReply(ctx, m.writer,
		func(t *state.Transaction) (map[string]bool, error) { return m.updateLiveness(t, now), nil })
	if err != nil {
		return err
	}
	for name, isUp := range *changes {
		m.logger.Info("liveness changed", "process", name, "up", isUp)
	}
	return nil
}

// updateLiveness returns the new liveness of each process that it changed.
func (m *Monitor) updateLiveness(t *state.Transaction, now time.Time) map[string]bool {
	changes := map[string]bool{}
	for stored := range t.Nodes.Scan(t.Base.Nodes) {
		node, id := *stored, stored.ID
		if isUp := m.Liveness.IsUp(state.Process{Role: security.RoleNode, ID: uint32(id)}, node.Up, now); isUp != node.Up &&
			node.State != cluster.NodeRemoved {
			node.Up, changes[state.FormatNameKey(security.RoleNode, node.Name)] = isUp, isUp
			t.PutNode(node)
		}
	}
	for stored := range t.Gateways.Scan(t.Base.Gateways) {
		gateway, id := *stored, stored.ID
		if isUp := m.Liveness.IsUp(state.Process{Role: security.RoleGateway, ID: uint32(id)}, gateway.Up, now); isUp != gateway.Up &&
			!gateway.IsRemoved {
			gateway.Up, changes[state.FormatNameKey(security.RoleGateway, gateway.Name)] = isUp, isUp
			t.Gateways.Put(id, gateway)
		}
	}
	return changes
}

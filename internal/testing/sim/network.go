package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	baseLatency = 100 * time.Microsecond
	hedgeDelay  = 2 * time.Millisecond
	callTimeout = 10 * time.Second
)

var (
	errConnectionLost = errors.New("connection lost")
	errNodeDown       = fmt.Errorf("%w: node is down", wire.ErrNotSent)
)

// call is one delivery of a request. It implements node.Responder.
type call struct {
	sender, server *process
	target         *machine
	group          *placementGroup
	kind           wire.Kind
	// reply and done are nil for a request without a reply, and for a duplicate.
	reply      codec.Value
	done       func(error)
	isAnswered bool
	vote       pendingVote
	witness    witnessedCall
	// isToStopped means that the target had stopped for a handover when the request arrived.
	isToStopped bool
	// forwarded is the attempt of a wire.WriteRequest. observeReturn runs when its reply arrives.
	forwarded     *attempt
	observeReturn func()
}

// Call implements wire.Transport.
func (p *process) Call(to cluster.NodeID, _ wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	p.callMachine(p.sim.machines[to], request, reply, done)
}

func (p *process) callMachine(target *machine, request wire.Request, reply codec.Value, done func(error)) {
	c := &call{sender: p, target: target, group: p.findRequestGroup(request, target), kind: request.GetKind(), reply: reply, done: done}
	c.vote, c.witness = p.sim.observeRequest(p, target.id, request), p.witnessRequest(request)
	if write, isWrite := request.(*wire.WriteRequest); isWrite {
		c.forwarded = p.observeForwarding(write, target)
	}
	if p.sendsUntilCrash > 0 {
		p.sendsUntilCrash--
		if p.sendsUntilCrash == 0 {
			p.crashProcess()
		}
	}
	switch {
	case p.isDead:
	case p.getMachineHealth(target) == wire.HealthDown:
		c.finishAfter(baseLatency, errNodeDown)
	case p.isBehindLoss(c):
		c.finishAfter(p.silentConnections[target].closesAt-p.GetElapsed(), errConnectionLost)
	case p.isCutOff(c.target):
		c.failAfterLoss()
	default:
		c.sendRequest(request)
	}
}

// Send implements wire.Transport.
func (p *process) Send(to cluster.NodeID, class wire.TrafficClass, request wire.Request) {
	p.Call(to, class, request, nil, nil)
}

// GetHealth implements wire.Transport.
func (p *process) GetHealth(to cluster.NodeID) wire.Health {
	return p.getMachineHealth(p.sim.machines[to])
}

func (p *process) getMachineHealth(target *machine) wire.Health {
	switch {
	case !p.sim.profile.detectsFailures:
		return wire.HealthUp
	case target.process.isDead || target.isIsolated:
		return wire.HealthDown
	case p.isSilentToward(target), p.isConnectionSilent(target), p.IsNode() && target.process.isSilentToward(p.machine):
		return wire.HealthSilent
	case target.process.isPaused && p.GetElapsed() >= target.process.pausedAt+silenceDelay:
		return wire.HealthSilent
	case target.process.isPaused:
		return wire.HealthSlow
	default:
		return wire.HealthUp
	}
}

func (p *process) isSilentToward(target *machine) bool {
	return p.silentAt != 0 && p.GetElapsed() >= p.silentAt && p.isCutOff(target)
}

// GetContactTime implements wire.Transport, as if a ping had been sent one round trip ago. It forgets the contact with a failed node.
func (p *process) GetContactTime(to cluster.NodeID) time.Duration {
	target, profile := p.sim.machines[to], &p.sim.profile
	if target.process.isDead || target.process.isPaused || p.isCutOff(target) || p.isConnectionSilent(target) {
		return 0
	}
	return max(p.GetElapsed()-2*(baseLatency+profile.extraLatency+profile.jitter), 0)
}

// HasRepairStalled implements wire.Transport. It names other nodes in each second, because no choice may affect safety.
func (p *process) HasRepairStalled(to cluster.NodeID) bool {
	return p.sim.profile.detectsFailures && (int(to)+int(p.GetElapsed().Seconds()))%4 == 0
}

// GetHedgeDelay implements wire.Transport.
func (p *process) GetHedgeDelay() time.Duration { return hedgeDelay }

// ShouldSendSpares implements wire.Transport.
func (p *process) ShouldSendSpares() bool { return p.sim.random.Uint64()%2 == 0 }

func (p *process) isCutOff(target *machine) bool {
	isIsolated := target.isIsolated || (p.machine != nil && p.machine.isIsolated)
	if target.gateway != 0 {
		return isIsolated || slices.Contains(p.unreachableGateways, target)
	}
	return p.machine != target && (p.unreachable.hasMachine(target) || isIsolated)
}

func (c *call) sendRequest(request wire.Request) {
	s := c.sender.sim
	delay, isDelivered := s.drawTransit(c.isOnRoute(request))
	if !isDelivered {
		c.failAfterLoss()
		return
	}
	payload := codec.AppendVersion(nil, request, c.sender.GetWireVersion())
	var summary string
	if s.trace != nil {
		summary = describeMessage(request, payload)
	}
	// A home's refusal is final, because no connection delivers a request twice.
	if !isForwardedKind(c.kind) && s.drawChance(s.profile.duplicationRate) {
		duplicate := &call{sender: c.sender, target: c.target, group: c.group, kind: c.kind, vote: c.vote}
		duplicate.deliverAfter(delay+s.drawLongDelay(), bytes.Clone(payload), summary)
	}
	c.deliverAfter(delay+c.sender.occupyLink(len(payload)), payload, summary)
}

func (c *call) isOnRoute(request wire.Request) bool {
	if s := c.sender.sim; isForwardedKind(c.kind) {
		return !s.drawChance(s.profile.forwardingDisruptionRate)
	}
	return c.sender.isRouted(request, c.group, c.group.slots[c.target])
}

// occupyLink returns the time until a request of byteCount has left the process.
func (p *process) occupyLink(byteCount int) time.Duration {
	now := p.GetElapsed()
	p.linkBusyUntil = max(p.linkBusyUntil, now) + time.Duration(byteCount)*p.sim.profile.byteTime
	return p.linkBusyUntil - now
}

// deliverAfter hands payload to the process that then runs on the target, which may be a later one.
func (c *call) deliverAfter(delay time.Duration, payload []byte, summary string) {
	s := c.sender.sim
	s.clock.AfterFunc(delay, func() {
		server := c.target.process
		c.server = server
		if server.isDead {
			c.failAfterLoss()
			return
		}
		if len(server.servedCalls) == cap(server.servedCalls) {
			server.servedCalls = slices.DeleteFunc(server.servedCalls, func(served *call) bool { return served.isAnswered })
		}
		server.servedCalls = append(server.servedCalls, c)
		server.runRequest(c.sender, func() {
			if s.trace != nil {
				s.logf("%s -> %s: %s", c.sender.name, server.name, summary)
			}
			if isForwardedKind(c.kind) {
				c.serveForwardedRequest(payload)
				return
			}
			membership, _ := host.GetMembership(server.GetGroup(c.group.id), c.target.id)
			c.vote.joinEpoch = max(membership.JoinEpoch, membership.HandoverEpoch)
			c.isToStopped = c.group.isStopped(c.target)
			c.recordMemberState()
			c.recordArrival()
			server.node.Handle(c.sender, c.kind, payload, c)
		})
	})
}

// Reply implements node.Responder.
func (c *call) Reply(reply codec.Value) {
	s := c.sender.sim
	if c.server.isDead {
		return
	}
	if c.isAnswered {
		s.failf("%s answered a request of kind %d twice", c.server.name, c.kind)
	}
	c.isAnswered = true
	s.observeReply(c, reply)
	c.recordMemberState()
	c.recordLogStart(reply)
	s.observeStop(c, reply)
	if c.forwarded == nil {
		c.recordDelay()
	}
	if c.done == nil || c.sender.isDead {
		return
	}
	delay, isDelivered := s.drawTransit(!isForwardedKind(c.kind) || !s.drawChance(s.profile.forwardingDisruptionRate))
	if !isDelivered || (c.sender.machine != nil && c.server.isCutOff(c.sender.machine)) || s.drawChance(s.profile.replyLossRate) {
		c.failAfterLoss()
		return
	}
	payload := codec.AppendVersion(nil, reply, c.sender.GetWireVersion())
	if err := codec.DecodeVersion(payload, c.reply, c.sender.GetWireVersion()); err != nil {
		s.failf("%T of %s does not decode: %v", reply, c.server.name, err)
	}
	if s.trace != nil {
		s.logf("%s <- %s: %s, arrives in %v", c.sender.name, c.server.name, describeMessage(reply, payload), delay)
	}
	c.attachLoadReport(delay)
	c.finishAfter(delay, nil)
}

// Fail implements node.Responder. No process of the simulation sends an invalid request.
func (c *call) Fail(err error) {
	c.sender.sim.failf("%s refused a request of kind %d from %s: %v", c.server.name, c.kind, c.sender.name, err)
}

func (c *call) finishAfter(delay time.Duration, err error) {
	if c.done != nil {
		c.sender.AfterFunc(delay, func() {
			if err == nil {
				c.recordWitness()
			}
			if err == nil && c.observeReturn != nil {
				c.observeReturn()
			}
			c.done(err)
		})
	}
}

// failAfterLoss reports a lost request or reply to the sender, as a reset or as a timeout.
func (c *call) failAfterLoss() {
	if c.done == nil {
		return
	}
	p, s := c.sender, c.sender.sim
	delay := s.drawDuration(s.profile.resetDelay, time.Second, callTimeout)
	if s.profile.silencesConnections && c.kind != wire.KindProbe && (c.target.gateway != 0 || s.drawChance(2)) {
		p.silenceConnection(c.target, delay)
	}
	c.finishAfter(delay, errConnectionLost)
}

// drawTransit decides the fate of one message. One outside its sender's route is lost or late.
func (s *simulation) drawTransit(isRouted bool) (delay time.Duration, isDelivered bool) {
	if isRouted && !s.drawChance(s.profile.disruptionRate) {
		return baseLatency + s.profile.extraLatency + time.Duration(s.random.Int64N(int64(s.profile.jitter)+1)), true
	}
	return s.drawLongDelay(), s.drawChance(s.profile.lateDeliveryRate)
}

func (s *simulation) drawLongDelay() time.Duration {
	return s.drawDuration(3*time.Millisecond, 30*time.Millisecond, 100*time.Millisecond, 500*time.Millisecond, 4*time.Second)
}

// describeMessage includes a hash of payload, so that equal traces mean equal bytes.
func describeMessage(message codec.Value, payload []byte) string {
	var details string
	switch m := message.(type) {
	case *wire.Prepare:
		details = fmt.Sprintf("%v ballot %v", m.Allocation, m.Ballot)
	case *wire.PrepareReply:
		details = fmt.Sprintf("%v, committed %d, tail %d, certificate %v", m.Status, m.Committed.Version, len(m.Tail), m.Certificate)
	case *wire.Accept:
		details = fmt.Sprintf("%v ballot %v, decided %d, certified %d, batches %s",
			m.Allocation, m.Ballot, m.Decided.Version, m.Certified, describeBatches(m.Batches))
	case *wire.AcceptReply:
		details = m.Status.String()
	case *wire.Certify:
		details = fmt.Sprintf("%v ballot %v, version %d", m.Allocation, m.Ballot, m.Head.Version)
	case *wire.Commit:
		details = fmt.Sprintf("%v version %d", m.Allocation, m.Decided.Version)
	case *wire.ReadReply:
		details = fmt.Sprintf("%v, committed %d, tentative %d, fragment bytes %d", m.Status, m.Committed, len(m.Tentative), len(m.Fragment))
	case *wire.FetchHistoryReply:
		details = fmt.Sprintf("%v, committed %d, batches %d, pruned %t", m.Status, m.Committed, len(m.Batches), m.Pruned)
	case *wire.WriteRequest:
		operation := &m.Operation
		details = fmt.Sprintf("%s as %v, known %d, displaces %v", operation.Author, operation.ID, operation.KnownVersion, m.Displaced)
	case *wire.Stage:
		details = fmt.Sprintf("%v blob %v, stripe %d", m.Allocation, m.Address.Blob, m.Address.Stripe)
	case *wire.CheckStripes:
		details = fmt.Sprintf("%v epoch %d, decided %d, ranges %v", m.Allocation, m.Epoch, m.Decided.Version, m.Ranges)
	case *wire.CheckStripesReply:
		details = fmt.Sprintf("%v, held %08b", m.Status, m.Held)
	case *wire.StatusReply:
		details = m.Status.String()
	}
	return fmt.Sprintf("%T %s #%08x", message, details, uint32(xxh3.Hash(payload)))
}

// GetProgressTime returns 0, because a message arrives as a whole.
func (*process) GetProgressTime(cluster.NodeID, time.Duration) time.Duration { return 0 }

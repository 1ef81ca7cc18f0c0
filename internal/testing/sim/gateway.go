package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// gatewayCaller implements router.GatewayCaller.
type gatewayCaller struct{ sender *process }

func (g gatewayCaller) Call(to cluster.GatewayID, _ wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	g.sender.callMachine(g.sender.sim.gateways[to-1], request, reply, done)
}

// GetHealth is HealthSilent while the sender has a silentConnection to the gateway.
func (g gatewayCaller) GetHealth(to cluster.GatewayID) wire.Health {
	if g.sender.isConnectionSilent(g.sender.sim.gateways[to-1]) {
		return wire.HealthSilent
	}
	return wire.HealthUp
}

// startGateways starts gateways with the IDs 1 to count.
func (s *simulation) startGateways(count int) {
	for index := range count {
		s.gateways = append(s.gateways, &machine{gateway: cluster.GatewayID(index + 1)})
	}
	for _, m := range s.gateways {
		s.startGateway(m)
	}
}

func (s *simulation) startGateway(m *machine) {
	m.process = s.newProcess(fmt.Sprintf("gateway%d", m.gateway))
	m.process.startRouter(wire.Home{Gateway: m.gateway})
	s.logf("%s starts", m.process.name)
}

// startRouter disables the eviction of coordinators, whose order is not deterministic.
func (p *process) startRouter(home wire.Home) {
	p.home = home
	p.router = router.New(router.Config{
		Environment: p.env, Gateways: gatewayCaller{p}, ListGateways: p.listGateways, Self: home, CoordinatorCapacity: math.MaxInt,
		GatewayLoad: &p.gatewayLoad,
	})
}

// listGateways returns those of the process's map.
func (p *process) listGateways() (gateways []cluster.Gateway) {
	for _, m := range p.sim.gateways {
		gateways = append(gateways, cluster.Gateway{ID: m.gateway, Up: !slices.Contains(p.unlistedGateways, m)})
	}
	return gateways
}

// newRoutedClient returns a caller of the process's router.
func (p *process) newRoutedClient(model *allocationModel) *client {
	return &client{process: p, model: model, coordinator: p.router.GetCoordinator(model.id)}
}

// newOrigin returns a new Go client, or a new caller in a gateway that is running.
func (s *simulation) newOrigin(model *allocationModel) *client {
	var p *process
	if len(s.gateways) > 0 && !s.drawChance(3) {
		p = drawElement(s, s.gateways...).process
	}
	if p == nil || p.isDead || p.isPaused {
		p = s.newProcess(fmt.Sprintf("client%d", len(s.clients)))
		p.startRouter(wire.Home{})
	}
	c := p.newRoutedClient(model)
	s.clients = append(s.clients, c)
	return c
}

// serveForwardedRequest does what package forward does for an authorized peer.
func (c *call) serveForwardedRequest(payload []byte) {
	decoded, err := wire.DecodeRequest(c.kind, payload, c.sender.GetWireVersion())
	if err != nil {
		c.Fail(err)
		return
	}
	request, isWrite := decoded.(*wire.WriteRequest)
	if !isWrite {
		c.Reply(c.server.router.AnswerProbe())
		return
	}
	s, home := c.server.sim, c.server.newRoutedClient(c.forwarded.model)
	write := home.model.routedWrites[request.Operation.Author]
	s.markIf(write.isEnded, markForwardedAfterEnd)
	served := home.beginAttempt(write.operation, request.BaseVersionFixed)
	c.recordDelay()
	c.observeReturn = func() { write.recordReturn(c.forwarded) }
	home.router.ServeWrite(request, func(reply codec.Value) {
		home.endAttempt(served)
		s.markIf(!reply.(*wire.WriteReply).Holder.IsZero(), markHolderNamed)
		c.Reply(reply)
	})
}

func isForwardedKind(kind wire.Kind) bool {
	return kind == wire.KindWrite || kind == wire.KindProbe
}

func (gatewayCaller) GetProgressTime(cluster.GatewayID, time.Duration) time.Duration { return 0 }

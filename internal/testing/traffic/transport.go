package traffic

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// nodeTransport passes the requests to nodes through a Meter.
type nodeTransport struct {
	wire.Transport
	meter *Meter
}

func (m *Meter) wrapNodeTransport(inner wire.Transport) wire.Transport {
	return nodeTransport{inner, m}
}

func (t nodeTransport) Call(node cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	t.Transport.Call(node, class, request, reply, t.meter.holdReply(request, reply, done))
}

func (t nodeTransport) Send(node cluster.NodeID, class wire.TrafficClass, request wire.Request) {
	t.meter.recordRequest(request, false)
	t.Transport.Send(node, class, request)
}

func (t nodeTransport) GetHealth(node cluster.NodeID) wire.Health {
	return ignoreSlowness(t.Transport.GetHealth(node))
}

func (nodeTransport) GetHedgeDelay() time.Duration { return 2 * maxHoldTime }

func (nodeTransport) ShouldSendSpares() bool { return false }

// gatewayCaller passes the forwarded writes through a Meter.
type gatewayCaller struct {
	router.GatewayCaller
	meter *Meter
}

func (m *Meter) wrapGatewayCaller(inner router.GatewayCaller) router.GatewayCaller {
	return gatewayCaller{inner, m}
}

func (c gatewayCaller) Call(gateway cluster.GatewayID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	c.GatewayCaller.Call(gateway, class, request, reply, c.meter.holdReply(request, reply, done))
}

func (c gatewayCaller) GetHealth(gateway cluster.GatewayID) wire.Health {
	return ignoreSlowness(c.GatewayCaller.GetHealth(gateway))
}

// ignoreSlowness hides the estimates that a loaded test machine causes.
func ignoreSlowness(health wire.Health) wire.Health {
	if health == wire.HealthDown {
		return health
	}
	return wire.HealthUp
}

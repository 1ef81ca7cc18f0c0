package sim

import (
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// silentConnection has lost a message. TCP delivers nothing behind it, and its backoff may outlast the partition.
// The transport reports the silence from reportedAt, and closes the connection at closesAt.
type silentConnection struct{ reportedAt, closesAt time.Duration }

// silenceConnection lasts for duration, or as long as an earlier loss does.
func (p *process) silenceConnection(target *machine, duration time.Duration) {
	now, connection := p.GetElapsed(), p.silentConnections[target]
	if now >= connection.closesAt {
		connection.reportedAt = now + silenceDelay
	}
	connection.closesAt = max(connection.closesAt, now+duration)
	p.silentConnections[target] = connection
}

// isBehindLoss reports whether c would queue on a silentConnection. Probes have their own connection.
func (p *process) isBehindLoss(c *call) bool {
	return c.kind != wire.KindProbe && p.GetElapsed() < p.silentConnections[c.target].closesAt
}

func (p *process) isConnectionSilent(target *machine) bool {
	connection := p.silentConnections[target]
	return connection.reportedAt <= p.GetElapsed() && p.GetElapsed() < connection.closesAt
}

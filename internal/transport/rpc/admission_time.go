package rpc

import (
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// GetAdmissionTime returns the elapsed time at which the dial of a peer's first connection of class ended, or 0.
// A call that was sent earlier waited until then.
func (p *Pool[K]) GetAdmissionTime(key K, class wire.TrafficClass) time.Duration {
	if peer := (*p.peers.Load())[key]; peer != nil {
		if connection := peer.connections[class].Load(); connection != nil {
			return time.Duration(connection.admittedAt.Load())
		}
	}
	return 0
}

package gc

import (
	"errors"
	"math"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// incomingTimeout bounds how long a prune waits for an incoming node whose version does not change.
const incomingTimeout = time.Hour

var errIncomingBehind = errors.New("a node that is taking over a slot has yet to copy these versions")

// limitToIncoming lowers request.Version to what the group's incoming node has copied. Without the later
// batches, each of its passes would need a whole state transfer, and the handover might never end.
func (c *Collector) limitToIncoming(group *cluster.Group, t *tracker, request *wire.CheckPrune, done func(error)) {
	// Freeing space comes first.
	if group.Incoming.Node == 0 || c.store.GetSpaceLevel() != kv.SpaceAvailable || c.repairer.IsPaused() {
		done(nil)
		return
	}
	fetch, reply := &wire.FetchHistory{Allocation: request.Allocation, After: math.MaxUint64}, new(wire.FetchHistoryReply)
	c.env.Transport.Call(group.Incoming.Node, wire.ClassRepair, fetch, reply, func(err error) {
		// The status is StatusNotReady during the installation of a state transfer.
		if hasBegun := err == nil && (reply.Committed > 0 || reply.Status == wire.StatusNotReady); !hasBegun {
			done(nil)
			return
		}
		done(c.applyIncomingVersion(t, request, reply.Committed))
	})
}

func (c *Collector) applyIncomingVersion(t *tracker, request *wire.CheckPrune, version uint64) error {
	now := c.getUptime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t.incoming == (observation{}) || t.incoming.version != version {
		t.incoming = observation{version, now}
	}
	switch {
	case version >= request.Version || now-t.incoming.uptime >= incomingTimeout:
		return nil
	case t.state.IsPrunedTo(version):
		return errIncomingBehind
	}
	request.Version = version
	return nil
}

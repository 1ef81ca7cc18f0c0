package forward

import (
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

func (c *connection) handleWatch(payload []byte, responder rpc.Responder) {
	request, err := wire.DecodeRequest(wire.KindWatch, payload, responder.GetVersion())
	if err != nil {
		responder.Fail(err)
	} else if responder.IsExpected() { // The connection limits only those requests.
		go func() { responder.Reply(c.serveWatch(request.(*wire.Watch))) }()
	}
}

// serveWatch checks the grant again after the wait, during which it may have been revoked.
func (c *connection) serveWatch(request *wire.Watch) *wire.WatchReply {
	if c.mayWatch(request) {
		if reply := c.watches.ServeWatch(c.ctx, request); c.mayWatch(request) {
			return reply
		}
	}
	return &wire.WatchReply{Status: wire.StatusDenied}
}

func (c *connection) mayWatch(request *wire.Watch) bool {
	hasGrant := c.authorizer.HasCachedGrant(c.peer, request.Allocation, api.AccessRead) ||
		c.authorizer.AuthorizePeer(c.ctx, c.peer, request.Allocation, api.AccessRead) == nil
	return hasGrant && request.After >= c.authorizer.GetCachedRights(c.peer, request.Allocation).OldestVersion
}

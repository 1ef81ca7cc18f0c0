package server

import (
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// serveFetchGroup needs no grant, because the controllers give every authenticated peer the whole map.
func (s *sender) serveFetchGroup(payload []byte, responder rpc.Responder) {
	var request wire.FetchGroup
	if err := codec.DecodeVersion(payload, &request, s.version); err != nil {
		responder.Fail(err)
		return
	}
	responder.Reply(wire.DescribeGroup(s.server.control.GetMap(), request.Group))
}

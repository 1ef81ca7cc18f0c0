package server

import (
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

func (s *sender) serveFetchRevocations(payload []byte, responder rpc.Responder) {
	var request wire.FetchRevocations
	switch err := codec.DecodeVersion(payload, &request, s.version); {
	case err != nil:
		responder.Fail(err)
	case s.peer.Role == security.RoleAccessKey:
		responder.Reply(&wire.FetchRevocationsReply{Status: wire.StatusDenied})
	default:
		responder.Reply(s.server.control.DescribeRevocations(&request))
	}
}

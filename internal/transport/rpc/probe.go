package rpc

import (
	"context"
	"fmt"
	"strings"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// probePaddingSize exceeds a jumbo frame. A path with a wrong MTU passes the small packets of a handshake, and no fragment.
const probePaddingSize = 10_000

// probePadding is the payload of a probe's ping, which the server ignores.
type probePadding struct{}

// Code implements codec.Value.
func (*probePadding) Code(c *codec.Codec) { c.String(new(strings.Repeat(" ", probePaddingSize))) }

// Probe dials a peer anew, and closes the connection once the peer has answered a large ping.
// The pool's own connections would not show whether a new client can connect.
func (p *Pool[K]) Probe(ctx context.Context, key K) error {
	ctx, closeConnection := context.WithCancel(ctx)
	defer closeConnection()
	s, err := p.getPeer(key).dial(ctx, wire.ClassRepair)
	if err != nil {
		return err
	}
	ping, _ := appendFrame(nil, header{frameType: framePing, callID: 1}, new(probePadding), s.version) // It is never too large.
	if _, err = s.tls.Write(ping); err == nil {
		_, _, err = s.readFrame()
	}
	if err != nil {
		return fmt.Errorf("ping of %d bytes: %w", probePaddingSize, err)
	}
	return nil
}

package rpc

import (
	"context"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Probe dials a peer anew, and closes the connection once the peer has admitted it.
// The pool's own connections would not show whether a new client can connect.
func (p *Pool[K]) Probe(ctx context.Context, key K) error {
	ctx, closeConnection := context.WithCancel(ctx)
	defer closeConnection()
	_, err := p.getPeer(key).dial(ctx, wire.ClassRepair)
	return err
}

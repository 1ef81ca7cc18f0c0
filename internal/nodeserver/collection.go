package nodeserver

import (
	"context"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/collection"
	"github.com/picoleta/ostraka/internal/control"
	"github.com/picoleta/ostraka/internal/coordinators"
	"github.com/picoleta/ostraka/internal/forward"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/rpc"
)

// coordinatorCapacity is small: a node writes to an allocation once in a retention period, and is a home only for contended ones.
const coordinatorCapacity = 256

// makeCollectionOptions sends the collector's operations to each allocation's home gateway, whose ballot they then share.
func (s *server) makeCollectionOptions(ctx context.Context, env *protocol.Environment) collection.Options {
	gateways := rpc.NewPool(rpc.PoolConfig[cluster.GatewayID]{Resolve: s.control.ResolveGateway, IdleTimeout: peerIdleTimeout, Logger: s.config.Logger})
	context.AfterFunc(ctx, gateways.Close)
	table := coordinators.NewTable(env, coordinatorCapacity)
	s.router = forward.NewRouter(forward.RouterConfig{Environment: env, Coordinators: table, Gateways: gateways, GetMap: s.control.GetMap, IsBackground: true})
	return collection.Options{
		Timeouts: s.config.Collection,
		Submit: func(allocation cluster.AllocationID, operation history.Operation, done func(history.Result, error)) {
			go func() {
				table.GetEntry(allocation).ObserveVersion(operation.KnownVersion)
				result, err := s.router.Commit(ctx, forward.Write{Allocation: allocation, Submission: protocol.Submission{Operation: operation}})
				s.gate.run(func() { done(result, err) })
			}()
		},
		RemoveCatalogEntry: func(allocation cluster.AllocationID, done func(error)) {
			go func() {
				err := s.control.DeleteAllocation(ctx, control.Allocation{ID: allocation})
				s.gate.run(func() { done(err) })
			}()
		},
	}
}

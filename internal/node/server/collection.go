package server

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/node/relocation"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// coordinatorCapacity is small: a node writes to an allocation once in a retention period, and is a home only for contended ones.
const coordinatorCapacity = 256

// makeCollectionOptions sends the collector's operations to each allocation's home gateway, whose ballot they then share.
func (s *server) makeCollectionOptions(ctx context.Context, own *wire.Environment) gc.Options {
	env := new(*own)
	env.Directory = s.foreign
	gateways := rpc.NewPool(rpc.PoolConfig[cluster.GatewayID]{
		Resolve: s.control.ResolveGateway, Directory: s.control, IdleTimeout: peerIdleTimeout, Logger: s.config.Logger,
	})
	context.AfterFunc(ctx, gateways.Close)
	s.router = router.New(router.Config{
		Environment: env, Gateways: gateways, ListGateways: s.control.ListCachedGateways,
		Self: wire.Home{Node: cluster.NodeID(s.credentials.Self.ID)}, CoordinatorCapacity: coordinatorCapacity,
	})
	stager := staging.NewStager(env)
	stager.GetClusterVersion = func() wire.Version { return s.control.GetMap().ClusterVersion }
	return gc.Options{
		Timeouts: s.config.Collection, ForeignEnvironment: env, CapacityBytes: s.disk.store.GetUsage().Capacity,
		PlanLocations: func(request history.PlanRequest, done func(history.Plan, error)) {
			go func() {
				plan, err := s.control.PlanLocations(ctx, request)
				s.gate.run(func() { done(plan, err) })
			}()
		},
		Relocate: func(request gc.RelocationRequest, done func(uint64, error)) {
			started := &relocation.Relocation{Environment: env, Stager: stager, Router: s.router, RelocationRequest: request}
			started.Start(func(version uint64, err error) { go s.gate.run(func() { done(version, err) }) })
		},
		Submit: func(allocation cluster.AllocationID, operation history.Operation, done func(history.Result, error)) {
			s.router.GetCoordinator(allocation).ObserveVersion(operation.KnownVersion)
			write := router.Write{Allocation: allocation, Submission: coordinator.Submission{Operation: operation}}
			s.router.Commit(write, func(result history.Result, err error) {
				// The router may call back at once, and the collector expects no call before Submit returns.
				go s.gate.run(func() { done(result, err) })
			})
		},
		RemoveCatalogEntry: func(allocation cluster.AllocationID, done func(error)) {
			go func() {
				err := s.control.DeleteAllocation(ctx, api.Allocation{ID: allocation})
				s.gate.run(func() { done(err) })
			}()
		},
	}
}

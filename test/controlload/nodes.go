package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	rackCount        = 15
	startConcurrency = 64
	// operationsPerTick and loadTick give 25,000 operations per second.
	operationsPerTick = 250
	loadTick          = 10 * time.Millisecond
)

// memoryDisk is an api.Disk that drops the sealed keys, which only a recovery reads.
type memoryDisk struct {
	position atomic.Uint64
	records  sync.Map
}

func (d *memoryDisk) GetSyncedPosition() uint64     { return d.position.Load() }
func (d *memoryDisk) LoadIncarnationRecord() []byte { return d.LoadRecoveryRecord("incarnation") }

func (d *memoryDisk) StoreIncarnationRecord(record []byte) error {
	d.records.Store("incarnation", record)
	return nil
}

func (d *memoryDisk) LoadRecoveryRecord(name string) []byte {
	stored, _ := d.records.Load(name)
	record, _ := stored.([]byte)
	return record
}

func (d *memoryDisk) WriteRecoveryRecords(records map[string][]byte) uint64 {
	for name, record := range records {
		if !strings.HasPrefix(name, "shard-") {
			d.records.Store(name, record)
		}
	}
	return d.position.Load()
}

type node struct {
	*api.NodeClient
	disk memoryDisk
}

// nodeSet maps a cluster.NodeID to its *node, and implements api.NodeCaller.
type nodeSet struct {
	sync.Map
	// gateway has the whole map.
	gateway *api.Client
}

func (s *nodeSet) getNode(id cluster.NodeID) *node {
	stored, _ := s.Load(id)
	found, _ := stored.(*node)
	return found
}

func (s *nodeSet) Call(id cluster.NodeID, _ wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	target := s.getNode(id)
	if target == nil {
		done(fmt.Errorf("node ID %d is starting", id))
		return
	}
	*reply.(*wire.FetchRevocationsReply) = *target.DescribeRevocations(request.(*wire.FetchRevocations))
	done(nil)
}

func joinCluster(ctx context.Context, c *controllerSet, role security.Role, name string) (api.Config, error) {
	credentials, err := api.LoadOrJoin(ctx, api.JoinConfig{
		Controllers: c.endpoint.Addresses, DataDirectory: filepath.Join(c.directory, name), Role: role, Name: name,
		JoinToken: c.secrets.GetJoinToken(role).Encode(), Logger: discardLogger,
	})
	return api.Config{Controllers: c.endpoint.Addresses, Credentials: credentials, Logger: discardLogger}, err
}

func startNodesAndGateways(ctx context.Context, c *controllerSet) (*nodeSet, error) {
	s := new(nodeSet)
	err := runConcurrently(*nodeCount, startConcurrency, func(index int) error { return s.startNode(ctx, c, index) })
	for index := 0; index < max(*gatewayCount, 1) && err == nil; index++ {
		s.gateway, err = s.startGateway(ctx, c, fmt.Sprint("gateway-", index))
	}
	return s, err
}

func (s *nodeSet) startNode(ctx context.Context, c *controllerSet, index int) error {
	name, n := fmt.Sprint("node-", index), new(node)
	config, err := joinCluster(ctx, c, security.RoleNode, name)
	if err != nil {
		return err
	}
	n.NodeClient, err = api.ConnectNode(ctx, config, api.NodeConfig{
		Address: name + ".invalid:1", FailureDomain: fmt.Sprint("rack-", index%rackCount), CapacityBytes: 8 << 40, Disk: &n.disk,
	})
	if err != nil {
		return err
	}
	n.StartReporting(func(request *api.ReportRequest) (report api.NodeReport) {
		for id, group := range n.GetMap().Groups {
			if !request.IsRepairOnly {
				report.Groups = append(report.Groups, api.GroupReport{Group: id, Epoch: group.Epoch})
			}
		}
		return report
	})
	n.FollowPeerRevocations(s)
	s.Store(cluster.NodeID(config.Credentials.Self.ID), n)
	return nil
}

func (s *nodeSet) startGateway(ctx context.Context, c *controllerSet, name string) (*api.Client, error) {
	config, err := joinCluster(ctx, c, security.RoleGateway, name)
	if err != nil {
		return nil, err
	}
	gateway, err := api.ConnectGateway(ctx, config, name+".invalid:1")
	if err != nil {
		return nil, err
	}
	gateway.SetGatewayReport(&api.GatewayReport{})
	gateway.AnswerReportRequests(func(*api.ReportRequest) api.NodeReport { return api.NodeReport{} })
	gateway.FollowPeerRevocations(s)
	gateway.PrefetchAll(ctx)
	return gateway, nil
}

// checkGrant has all members of the user's allocation check its key, as they do for a save.
func (s *nodeSet) checkGrant(ctx context.Context, u *user) error {
	var lookups errgroup.Group
	key := &api.Key{ID: u.KeyID}
	for _, member := range s.gateway.GetGroup(u.Allocation.ID.Group).Members {
		lookups.Go(func() error {
			return s.getNode(member.Node).AuthorizeKey(ctx, key, api.Permission{Allocation: u.Allocation.ID, Access: api.AccessWrite})
		})
	}
	return lookups.Wait()
}

// runLoad checks grants in an open loop, and advances the positions of the disks, until ctx ends.
// It returns the number of checks, and records only those that need the controllers.
func (s *nodeSet) runLoad(ctx context.Context, users []user, lookups *latencyRecorder) (checkCount int) {
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	var checks sync.WaitGroup
	defer checks.Wait()
	for dueTime := time.Now(); len(users) > 0 && wait.Sleep(ctx, time.Until(dueTime)); dueTime = dueTime.Add(loadTick) {
		for range operationsPerTick {
			u := &users[rand.IntN(len(users))]
			member := s.getNode(s.gateway.GetGroup(u.Allocation.ID.Group).Members[rand.IntN(cluster.MemberCount)].Node)
			member.NotifyPosition(member.disk.position.Add(1))
			authorize := func(ctx context.Context) error {
				return member.AuthorizeKey(ctx, &api.Key{ID: u.KeyID}, api.Permission{Allocation: u.Allocation.ID, Access: api.AccessWrite})
			}
			if checkCount++; authorize(canceled) != nil {
				checks.Go(func() { lookups.recordResult(dueTime, authorize(context.WithoutCancel(ctx))) })
			}
		}
	}
	return checkCount
}

package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

var discardLogger = slog.New(slog.DiscardHandler)

// testCluster runs controllers, with real etcd members, on loopback.
type testCluster struct {
	t         testing.TB
	secrets   *security.ControllerSecrets
	addresses []string
	configs   []Config
	stops     []func()
	admin     *api.Client
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startCluster(t testing.TB, controllerCount int) *testCluster {
	directory, peers := t.TempDir(), map[string]string{}
	c := &testCluster{t: t, stops: make([]func(), controllerCount)}
	// An ephemeral port could be taken by any outgoing connection while its controller is stopped.
	portBase := clustertest.ReservePorts(t, 2*controllerCount)
	for index := range controllerCount {
		name, address := fmt.Sprint("controller-", index), fmt.Sprint("127.0.0.1:", portBase+2*index)
		peers[name], c.addresses = fmt.Sprint("127.0.0.1:", portBase+2*index+1), append(c.addresses, address)
		c.configs = append(c.configs, Config{
			SecretsPath: filepath.Join(directory, security.ControllerSecretsFileName),
			Config: etcdmember.Config{
				Name: name, DataDirectory: filepath.Join(directory, name), ListenAddress: address, Peers: peers, Logger: discardLogger,
			},
		})
	}
	var err error
	c.secrets, err = security.InitializeCluster(directory, c.addresses)
	require.NoError(t, err)
	c.startAllControllers()
	t.Cleanup(c.stopAllControllers)
	c.connectAdmin()
	return c
}

// connectAdmin sets c.admin, whose map has every group and node.
func (c *testCluster) connectAdmin() {
	config := c.newKeyConfig(c.secrets.AdminKey, c.addresses...)
	config.FollowsWholeMap = true
	c.admin = c.connectClient(config)
}

func (c *testCluster) startController(index int) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, c.configs[index]) }()
	c.stops[index] = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			c.t.Errorf("controller %d: %v", index, err)
		}
	})
}

func (c *testCluster) startAllControllers() {
	for index := range c.configs {
		c.startController(index)
	}
}

func (c *testCluster) stopAllControllers() {
	var stopping sync.WaitGroup
	for _, stop := range c.stops {
		stopping.Go(stop)
	}
	stopping.Wait()
}

func (c *testCluster) newKeyConfig(key security.AccessKey, addresses ...string) api.Config {
	credentials, err := key.NewCredentials(c.secrets.Authority.GetCertificatePEM())
	require.NoError(c.t, err)
	return api.Config{Controllers: addresses, Credentials: credentials, Logger: discardLogger}
}

func (c *testCluster) connectKey(key security.AccessKey, addresses ...string) *api.Client {
	return c.connectClient(c.newKeyConfig(key, addresses...))
}

func (c *testCluster) connectClient(config api.Config) (client *api.Client) {
	waitUntil(c.t, func() bool {
		client, _ = api.Connect(c.t.Context(), config)
		return client != nil
	})
	c.t.Cleanup(client.Close)
	return client
}

func (c *testCluster) joinCluster(role security.Role, name, directory string, storeOwnerIDs ...uint32) (api.Config, error) {
	credentials, err := api.LoadOrJoin(c.t.Context(), api.JoinConfig{
		Controllers: c.addresses, DataDirectory: directory, Role: role, Name: name, JoinToken: c.secrets.GetJoinToken(role).Encode(),
		ListStoreOwnerIDs: func(string) []uint32 { return storeOwnerIDs }, Logger: discardLogger,
	})
	return api.Config{Controllers: c.addresses, Credentials: credentials, Logger: discardLogger}, err
}

func (c *testCluster) startGateway() *api.Client {
	const name = "gateway-0"
	config, err := c.joinCluster(security.RoleGateway, name, c.t.TempDir())
	require.NoError(c.t, err)
	client, err := api.ConnectGateway(c.t.Context(), config, name+".invalid:1")
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	client.SetGatewayReport(&api.GatewayReport{})
	answerWithEmptyReports(client)
	return client
}

func (c *testCluster) createAllocation(name string) api.Allocation {
	allocation, err := c.admin.CreateAllocation(c.t.Context(), name)
	require.NoError(c.t, err)
	return allocation
}

func (c *testCluster) createKey(options api.KeyOptions) security.AccessKey {
	key, err := c.admin.CreateKey(c.t.Context(), options, nil)
	require.NoError(c.t, err)
	return security.AccessKey{ID: key.ID, Secret: key.Secret}
}

func (c *testCluster) getStatus() *api.Status {
	status, err := c.admin.GetStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) waitUntilHealthy() *api.Status {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	status, err := c.admin.WaitUntilHealthy(ctx)
	require.NoError(c.t, err, "last status: %+v", status)
	return status
}

// memoryDisk is a api.Disk. A copy of it is a disk image.
type memoryDisk struct {
	position uint64
	record   []byte
	// recoveryRecords is replaced at each write, so that images do not share later ones.
	recoveryRecords map[string][]byte
}

// diskMutex guards every memoryDisk, which a running node writes in the background.
var diskMutex sync.Mutex

func (d *memoryDisk) copyImage() memoryDisk {
	diskMutex.Lock()
	defer diskMutex.Unlock()
	return *d
}

func (d *memoryDisk) GetSyncedPosition() uint64 { return d.copyImage().position }

func (d *memoryDisk) LoadIncarnationRecord() []byte { return d.copyImage().record }

func (d *memoryDisk) StoreIncarnationRecord(record []byte) error {
	diskMutex.Lock()
	defer diskMutex.Unlock()
	d.record = record
	d.position++
	return nil
}

func (d *memoryDisk) LoadRecoveryRecord(name string) []byte {
	return d.copyImage().recoveryRecords[name]
}

func (d *memoryDisk) WriteRecoveryRecords(records map[string][]byte) uint64 {
	diskMutex.Lock()
	defer diskMutex.Unlock()
	updated := map[string][]byte{}
	maps.Copy(updated, d.recoveryRecords)
	maps.Copy(updated, records)
	d.recoveryRecords = updated
	return d.position
}

// testNode is the control-plane side of a node. Nothing dials its address.
type testNode struct {
	// lastEntry is the last ReportRequest.CatalogEntry.
	lastEntry atomic.Pointer[api.CatalogEntry]
	*api.NodeClient
	name, directory string
	disk            memoryDisk
	// address, if set, replaces the one that is derived from name.
	address string
	// catalog is what the node submits as its copy.
	catalog []api.CatalogEntry

	mutex         sync.Mutex
	report        api.GroupReport // for every group
	unknownGroups []cluster.GroupID
	readTime      time.Duration
	lossRate      *float64
}

func (c *testCluster) startNodes(count int) []*testNode {
	var starting errgroup.Group
	nodes := make([]*testNode, count)
	for index := range nodes {
		node := &testNode{name: fmt.Sprint("node-", index), directory: c.t.TempDir()}
		nodes[index] = node
		starting.Go(func() error { return c.startNode(c.t.Context(), node) })
	}
	require.NoError(c.t, starting.Wait())
	return nodes
}

func (c *testCluster) startNode(ctx context.Context, node *testNode) error {
	var storeOwnerIDs []uint32
	if owner, isConfirmed, _ := api.ParseStoreOwner(node.disk.LoadIncarnationRecord()); isConfirmed {
		storeOwnerIDs = []uint32{owner.Node}
	}
	config, err := c.joinCluster(security.RoleNode, node.name, node.directory, storeOwnerIDs...)
	if err != nil {
		return err
	}
	client, err := api.ConnectNode(ctx, config, api.NodeConfig{
		Address: cmp.Or(node.address, node.name+".invalid:1"), FailureDomain: node.name, CapacityBytes: 1 << 30, Disk: &node.disk,
		ListCatalog: func() []api.CatalogEntry { return node.catalog },
	})
	if err != nil {
		return err
	}
	node.NodeClient = client
	c.t.Cleanup(client.Client.Close)
	client.StartReporting(func(request *api.ReportRequest) api.NodeReport {
		if request.CatalogEntry != nil {
			node.lastEntry.Store(request.CatalogEntry)
		}
		return node.buildReport(client.GetMap())
	})
	return nil
}

func (n *testNode) buildReport(clusterMap *cluster.Map) (result api.NodeReport) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	result.UnknownGroups, result.ReadTime, result.LossRate = n.unknownGroups, n.readTime, n.lossRate
	for group := range maps.Values(clusterMap.Groups) {
		report := n.report
		report.Group, report.Epoch = group.ID, group.Epoch
		result.Groups = append(result.Groups, report)
	}
	return result
}

func (n *testNode) setReport(report api.GroupReport) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.report = report
}

func (n *testNode) advancePosition() {
	diskMutex.Lock()
	defer diskMutex.Unlock()
	n.disk.position += 100
	n.NotifyPosition(n.disk.position)
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "condition is still false at the deadline")
	}
}

func answerWithEmptyReports(gateway *api.Client) {
	gateway.AnswerReportRequests(func(*api.ReportRequest) api.NodeReport { return api.NodeReport{} })
}

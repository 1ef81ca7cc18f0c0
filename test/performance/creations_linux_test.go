package performance

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/testing/apitest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

var creationCount = flag.Int("creations", 80_000, "number of creations of BenchmarkCreations")

// BenchmarkCreations reports the CPU time of three real controllers for each creation, above that of their idle state.
// The nodes are emulated: each runs a node's client of the controllers, and stores nothing.
// Each of the first 1,000 creations needs a new group, and none after the first 5,000 does.
func BenchmarkCreations(b *testing.B) {
	for _, count := range []int{600, 2000} {
		b.Run(fmt.Sprint(count, "-nodes"), func(b *testing.B) {
			c := startCluster(b, clustertest.Options{})
			// A gateway would report the emulated nodes as unreachable.
			c.Pause("gateway-0")
			startEmulatedNodes(b, c, count-c.GetManifest().Settings.NodeCount)
			admin, err := apitest.Connect(b.Context(), c.GetManifest().Config)
			require.NoError(b, err)
			defer admin.Close()
			// The controllers plan for new nodes once those have been up for 10 s.
			time.Sleep(11 * time.Second)
			idleTime, elapsed := measureControllers(b, c, func() { time.Sleep(2 * api.HeartbeatEndpoint.Wait) })
			idleCores := idleTime.Seconds() / elapsed.Seconds()
			var unknownCount atomic.Int64
			measureCreations := func(label string, count int) (cpuMilliseconds float64) {
				cpuTime, elapsed := measureControllers(b, c, func() {
					require.NoError(b, runConcurrently(count, 32, func(index int) error {
						_, err := admin.CreateAllocation(b.Context(), fmt.Sprint(label, "-", index))
						if errors.Is(err, api.ErrOutcomeUnknown) {
							unknownCount.Add(1)
							return nil
						}
						return err
					}))
				})
				cpuMilliseconds = 1000 * (cpuTime.Seconds() - idleCores*elapsed.Seconds())
				b.ReportMetric(cpuMilliseconds/float64(count), label+"-cpu-ms")
				b.ReportMetric(float64(count)/elapsed.Seconds(), label+"/s")
				return cpuMilliseconds
			}
			total := measureCreations("first", 1000) + measureCreations("next", 4000) + measureCreations("later", *creationCount-5000)
			b.ReportMetric(total/float64(*creationCount), "mean-cpu-ms")
			b.ReportMetric(idleCores, "idle-cores")
			b.ReportMetric(float64(unknownCount.Load()), "unknown")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func measureControllers(b *testing.B, c *clustertest.Cluster, run func()) (cpuTime, elapsed time.Duration) {
	startTime, before := time.Now(), readCPUTimes(b, c)
	run()
	return readCPUTimes(b, c)[devcluster.RoleController] - before[devcluster.RoleController], time.Since(startTime)
}

func runConcurrently(count, limit int, run func(index int) error) error {
	var tasks errgroup.Group
	tasks.SetLimit(limit)
	for index := range count {
		tasks.Go(func() error { return run(index) })
	}
	return tasks.Wait()
}

func startEmulatedNodes(b *testing.B, c *clustertest.Cluster, count int) {
	token := readText(b, filepath.Join(c.Directory, "credentials", security.GetJoinTokenFileName(security.RoleNode)))
	controllers, logger, directory := c.GetClientConfig().Controllers, slog.New(slog.DiscardHandler), b.TempDir()
	closedAddress := fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(b, 1))
	nodes, err := c.NewClient().ListNodes(b.Context())
	require.NoError(b, err)
	require.NoError(b, runConcurrently(count, 200, func(index int) error {
		name := fmt.Sprint("emulated-", index)
		credentials, err := api.LoadOrJoin(b.Context(), api.JoinConfig{
			Controllers: controllers, DataDirectory: filepath.Join(directory, name), Role: security.RoleNode, Name: name,
			JoinToken: security.Secret(token), Logger: logger,
		})
		if err != nil {
			return err
		}
		node, err := api.ConnectNode(b.Context(), api.Config{Controllers: controllers, Credentials: credentials, Logger: logger}, api.NodeConfig{
			Address: closedAddress, FailureDomain: fmt.Sprint("rack-", index%20), CapacityBytes: nodes[0].CapacityBytes, Disk: nullDisk{},
		})
		if err == nil {
			b.Cleanup(node.Client.Close)
			node.StartReporting(func(*api.ReportRequest) api.NodeReport { return api.NodeReport{} })
		}
		return err
	}))
}

// nullDisk is an api.Disk that discards its writes.
type nullDisk struct{}

func (nullDisk) GetSyncedPosition() uint64                     { return 0 }
func (nullDisk) LoadIncarnationRecord() []byte                 { return nil }
func (nullDisk) StoreIncarnationRecord([]byte) error           { return nil }
func (nullDisk) LoadRecoveryRecord(string) []byte              { return nil }
func (nullDisk) WriteRecoveryRecords(map[string][]byte) uint64 { return 0 }

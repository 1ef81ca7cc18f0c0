package performance

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

const (
	// A node of fillCapacity keeps an eighth in reserve.
	fillCapacity, usableCapacity = 64 << 20, 56 << 20
	minFillFile, maxFillFile     = 4 << 10, 2 << 20
)

var fillDuration = flag.Duration("fill-duration", time.Minute, "time in which a benchmark of space would fill its cluster")

// fillRun saves files whose sizes are log-uniform, and whose content follows from their index.
type fillRun struct {
	*clustertest.Cluster
	b          *testing.B
	connection *client.Client
	names      []string
	// fileCount includes the refused files. savedNames maps the index of each other one to its allocation.
	fileCount  atomic.Uint64
	savedNames sync.Map
	savedBytes atomic.Int64
}

func startFillRun(b *testing.B, nodeCount int) *fillRun {
	environment := []string{fmt.Sprint("OSTRAKA_CAPACITY=", fillCapacity), "GOGC=100"}
	c := startCluster(b, clustertest.Options{Nodes: nodeCount, Controllers: 1, Environment: environment})
	c.WaitHealthy()
	b.ReportMetric(0, "ns/op")
	return &fillRun{Cluster: c, b: b, connection: c.NewClient()}
}

func (r *fillRun) createAllocations(count int) {
	r.names = make([]string, count)
	require.NoError(r.b, runConcurrently(count, 64, func(index int) error {
		r.names[index] = fmt.Sprint("film-", index)
		_, err := r.connection.CreateAllocation(r.b.Context(), r.names[index])
		return err
	}))
}

func makeFillContent(index uint64) []byte {
	source := rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", index)))
	content := make([]byte, int(minFillFile*math.Pow(maxFillFile/minFillFile, rand.New(source).Float64())))
	_, _ = source.Read(content) // It never fails.
	return content
}

// fillUntilRefusal returns the share of the usable space of nodeCount nodes that the fragments of the saved files take.
func (r *fillRun) fillUntilRefusal(nodeCount int, drawName func() string) float64 {
	totalBytes := float64(nodeCount) * usableCapacity * cluster.DataCount / cluster.MemberCount
	startTime, initialBytes := time.Now(), r.savedBytes.Load()
	var isRefused atomic.Bool
	err := runConcurrently(16, 16, func(int) error {
		for !isRefused.Load() {
			time.Sleep(time.Until(startTime.Add(time.Duration(float64(r.savedBytes.Load()-initialBytes) / totalBytes * float64(*fillDuration)))))
			index, name := r.fileCount.Add(1), drawName()
			content := makeFillContent(index)
			if _, err := r.connection.Allocation(name).PutBytes(r.b.Context(), fmt.Sprint(index), content, client.PutOptions{}); err != nil {
				isRefused.Store(true)
				return fmt.Errorf("file of %d bytes: %w", len(content), err)
			}
			r.savedNames.Store(index, name)
			r.savedBytes.Add(int64(len(content)))
		}
		return nil
	})
	r.b.Logf("first refusal after %v: %v", time.Since(startTime).Round(time.Second), err)
	return float64(r.savedBytes.Load()) / totalBytes
}

// measureFills returns the mean and the highest share of the usable space that the nodes with a slot use.
func (r *fillRun) measureFills() (meanFill, maxFill float64) {
	nodes, err := r.connection.ListNodes(r.b.Context())
	require.NoError(r.b, err)
	nodes = slices.DeleteFunc(nodes, func(node client.Node) bool { return node.IsEmpty() })
	for _, node := range nodes {
		fill := float64(node.UsedBytes) / usableCapacity
		meanFill, maxFill = meanFill+fill/float64(len(nodes)), max(maxFill, fill)
	}
	return meanFill, maxFill
}

func (r *fillRun) reportFirstRefusal(contentFill float64) {
	meanFill, _ := r.measureFills()
	r.b.ReportMetric(100*meanFill, "used-%")
	r.b.ReportMetric(100*contentFill, "fragments-%")
}

func (r *fillRun) requireSavedFiles() {
	require.NoError(r.b, runConcurrently(int(r.fileCount.Load())+1, 16, func(index int) error {
		name, isSaved := r.savedNames.Load(uint64(index))
		if !isSaved {
			return nil
		}
		content, _, err := r.connection.Allocation(name.(string)).Get(r.b.Context(), fmt.Sprint(index))
		if err == nil && !bytes.Equal(content, makeFillContent(uint64(index))) {
			return fmt.Errorf("file %d of %s has other bytes", index, name)
		}
		return err
	}))
}

// BenchmarkLargeAllocation fills a cluster through one allocation, and then saves to each of the others.
func BenchmarkLargeAllocation(b *testing.B) {
	r := startFillRun(b, 100)
	count := r.GetManifest().Settings.NodeCount
	r.createAllocations(1 + 10*count)
	r.reportFirstRefusal(r.fillUntilRefusal(count, func() string { return r.names[0] }))
	refusalCount := 0
	for _, name := range r.names[1:] {
		if _, err := r.connection.Allocation(name).PutBytes(b.Context(), "scene", make([]byte, 8<<10), client.PutOptions{}); err != nil {
			refusalCount++
		}
	}
	b.ReportMetric(float64(refusalCount), "other-refusals")
	r.requireSavedFiles()
}

// BenchmarkUnevenFill grows log-normal allocations, with a sigma of 3, until the first refusal. It then adds a quarter more nodes.
func BenchmarkUnevenFill(b *testing.B) {
	r := startFillRun(b, 60)
	nodes := r.GetManifest().GetNames(devcluster.RoleNode)
	count := len(nodes) * 4 / 5
	r.MustRun(append([]string{"nodes", "drain"}, nodes[count:]...)...)
	r.createAllocations(count * 400 / 3)
	random, weights, total := rand.New(rand.NewPCG(2, 3)), make([]float64, len(r.names)), 0.0
	for index := range weights {
		// The limit gives an allocation about half of a node's data.
		total += min(math.Exp(3*random.NormFloat64()), 45_000)
		weights[index] = total
	}
	r.reportFirstRefusal(r.fillUntilRefusal(count, func() string {
		index, _ := slices.BinarySearch(weights, rand.Float64()*total)
		return r.names[index]
	}))
	initialFill, _ := r.measureFills()
	initialBytes := sumMetric(b, r.Cluster, nodes, "node_rebuilt_bytes_total")
	r.MustRun(append([]string{"nodes", "drain", "--cancel"}, nodes[count:]...)...)
	time.Sleep(*fillDuration * 3 / 4)
	meanFill, maxFill := r.measureFills()
	b.ReportMetric(maxFill/meanFill, "fullest/mean-after-growth")
	necessaryBytes := initialFill * usableCapacity * float64(count*(len(nodes)-count)) / float64(len(nodes))
	b.ReportMetric((sumMetric(b, r.Cluster, nodes, "node_rebuilt_bytes_total")-initialBytes)/necessaryBytes, "moved/necessary")
	r.requireSavedFiles()
}

// BenchmarkSpreadBandwidth saves frames to one allocation on 40 nodes whose disks write 5 MB/s, and measures the last 10 s.
func BenchmarkSpreadBandwidth(b *testing.B) {
	const frameSize, window = 8 << 20, 10 * time.Second
	for _, placement := range []string{"single", "auto"} {
		b.Run(placement, func(b *testing.B) {
			c := startCluster(b, clustertest.Options{
				Nodes: 40, Controllers: 1, Environment: []string{"OSTRAKA_EMULATED_BANDWIDTH=5MB", "OSTRAKA_EMULATED_SEEK_TIME=0s"},
			})
			c.WaitHealthy()
			c.MustRun("allocation", "create", "film")
			film := c.NewClient().Allocation("film")
			c.MustRun("allocation", "set", "film", "--placement", placement)
			// An allocation counts as busy after 15 s, and the frames that have begun by then take up to 10 s.
			startTime := time.Now().Add(map[string]time.Duration{"single": 5 * time.Second, "auto": 30 * time.Second}[placement])
			var savedCount, errorCount atomic.Int64
			require.NoError(b, runConcurrently(24, 24, func(worker int) error {
				frame := make([]byte, frameSize)
				_, _ = rand.NewChaCha8([32]byte{byte(worker)}).Read(frame) // It never fails.
				var lastPath string
				for index := 0; time.Since(startTime) < window; index++ {
					path := fmt.Sprint(worker, "/", index)
					if _, err := film.PutBytes(b.Context(), path, frame, client.PutOptions{}); err != nil {
						errorCount.Add(1)
					} else if lastPath = path; time.Since(startTime) > 0 && time.Since(startTime) < window {
						savedCount.Add(1)
					}
				}
				content, _, err := film.Get(b.Context(), lastPath)
				if !bytes.Equal(content, frame) {
					return errors.Join(fmt.Errorf("frame %s has other bytes", lastPath), err)
				}
				return nil
			}))
			b.ReportMetric(float64(savedCount.Load())*frameSize/1e6/window.Seconds(), "saved-MB/s")
			b.ReportMetric(float64(errorCount.Load()), "errors")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkUsageListing times `ostraka allocation list --usage` for 80,000 allocations with one file each.
func BenchmarkUsageListing(b *testing.B) {
	c := startCluster(b, clustertest.Options{Nodes: 20, Controllers: 1})
	r := &fillRun{Cluster: c, b: b, connection: c.NewClient()}
	r.createAllocations(*creationCount)
	require.NoError(b, runConcurrently(len(r.names), 128, func(index int) error {
		_, err := r.connection.Allocation(r.names[index]).PutBytes(b.Context(), "scene", make([]byte, 1+index%1000), client.PutOptions{})
		return err
	}))
	var slowest time.Duration
	for range 3 {
		startTime := time.Now()
		output := c.MustRun("allocation", "list", "--usage")
		slowest = max(slowest, time.Since(startTime))
		require.Equal(b, len(r.names), bytes.Count([]byte(output), []byte("film-")))
	}
	entries, err := r.connection.ListUsage(b.Context())
	require.NoError(b, err)
	require.False(b, slices.ContainsFunc(entries, func(entry client.AllocationUsage) bool { return entry.FileCount != 1 }))
	b.ReportMetric(slowest.Seconds(), "slowest-s")
	b.ReportMetric(0, "ns/op")
}

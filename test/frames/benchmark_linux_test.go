package frames

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

const (
	impairedNode                       = "node-3"
	frameCount, openCount, lossPercent = 20, 200, 5
)

func skipImpairment(*testing.B, *clustertest.Cluster) {}

func killNode(_ *testing.B, c *clustertest.Cluster) { c.Kill(impairedNode) }

func pauseNode(_ *testing.B, c *clustertest.Cluster) { c.Pause(impairedNode) }

// throttleNode stops the process for 50 ms in each 60.
func throttleNode(b *testing.B, c *clustertest.Cluster) {
	ctx, cancel := context.WithCancel(b.Context())
	process := c.GetProcess(impairedNode)
	var throttle sync.WaitGroup
	throttle.Go(func() {
		for ctx.Err() == nil {
			assert.NoError(b, process.Signal(syscall.SIGSTOP))
			time.Sleep(50 * time.Millisecond)
			assert.NoError(b, process.Signal(syscall.SIGCONT))
			time.Sleep(10 * time.Millisecond)
		}
	})
	b.Cleanup(func() {
		cancel()
		throttle.Wait()
	})
}

// dropPackets changes the firewall, and so runs only in the network namespace of test/netdelay. Its packets have up to 64 KiB.
func dropPackets(b *testing.B, c *clustertest.Cluster) {
	if _, err := net.InterfaceByName("delay0"); err != nil {
		b.Skip("packet loss needs the network namespace of test/netdelay")
	}
	_, port, err := net.SplitHostPort(c.GetProcess(impairedNode).Address)
	require.NoError(b, err)
	runNFT := func(commands string) {
		output, err := exec.Command("nft", commands).CombinedOutput()
		require.NoError(b, err, "%s", output)
	}
	runNFT(fmt.Sprintf("add table ip loss; add chain ip loss input { type filter hook input priority 0; }; "+
		"add rule ip loss input tcp sport %s numgen random mod 100 < %d drop", port, lossPercent))
	b.Cleanup(func() { runNFT("delete table ip loss") })
}

func reportLatencies(b *testing.B, label string, count int, operation func(index int)) {
	var total float64
	latencies := make([]float64, count)
	for index := range latencies {
		startTime := time.Now()
		operation(index)
		latencies[index] = time.Since(startTime).Seconds() * 1000
		total += latencies[index]
	}
	slices.Sort(latencies)
	b.ReportMetric(total/float64(count), label+"-mean-ms")
	b.ReportMetric(latencies[count*99/100], label+"-p99-ms")
}

// BenchmarkImpairedMember has one Go client, with one call at a time. Run it with -benchtime 1x.
func BenchmarkImpairedMember(b *testing.B) {
	for _, state := range []struct {
		name   string
		impair func(*testing.B, *clustertest.Cluster)
	}{{"healthy", skipImpairment}, {"down", killNode}, {"paused", pauseNode}, {"throttled", throttleNode}, {"lossy", dropPackets}} {
		b.Run(state.name, func(b *testing.B) {
			c := clustertest.Start(b, clustertest.Options{Controllers: 1})
			connection := c.NewClient()
			_, err := connection.CreateAllocation(b.Context(), "film")
			require.NoError(b, err)
			film, contents := connection.Allocation("film"), map[string][]byte{}
			for _, mebibytes := range []int{1, 8} {
				for index := range frameCount {
					path := fmt.Sprint(mebibytes, "/", index)
					contents[path] = clienttest.MakeContent(path, mebibytes<<20)
					_, err := film.PutBytes(b.Context(), path, contents[path], client.PutOptions{})
					require.NoError(b, err)
				}
			}
			c.WaitHealthy()
			state.impair(b, c)
			for _, mebibytes := range []int{1, 8} {
				reportLatencies(b, fmt.Sprint("open-", mebibytes, "MiB"), openCount, func(index int) {
					path := fmt.Sprint(mebibytes, "/", index%frameCount)
					actual, _, err := film.Get(b.Context(), path)
					require.NoError(b, err)
					require.True(b, bytes.Equal(contents[path], actual), "content of %s", path)
				})
			}
			reportLatencies(b, "save-1MiB", openCount/2, func(index int) {
				_, err := film.PutBytes(b.Context(), fmt.Sprint("new/", index), contents["1/0"], client.PutOptions{})
				require.NoError(b, err)
			})
			b.ReportMetric(0, "ns/op")
		})
	}
}

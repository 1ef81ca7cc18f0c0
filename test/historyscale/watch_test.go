package historyscale

import (
	"context"
	"encoding/gob"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

var (
	watcherCount = flag.Int("watchers", 1000, "number of watchers, each with its own client and connections")
	isolatesCPUs = flag.Bool("isolate", false, "give the watchers, the gateways, and the nodes with the writer separate cores")
)

// pinProcess limits a process to the quarters of the cores from firstQuarter up to endQuarter.
func pinProcess(b *testing.B, pid, firstQuarter, endQuarter int) {
	if *isolatesCPUs {
		cores := fmt.Sprint(firstQuarter*runtime.NumCPU()/4, "-", endQuarter*runtime.NumCPU()/4-1)
		require.NoError(b, exec.CommandContext(b.Context(), "taskset", "--all-tasks", "--cpu-list", "--pid", cores, strconv.Itoa(pid)).Run())
	}
}

// watcherConfigVariable makes BenchmarkWatchers the process of the watchers, whose goroutines would delay the writer's.
const watcherConfigVariable = "OSTRAKA_BENCHMARK_WATCHER_CONFIG"

func BenchmarkWatchers(b *testing.B) {
	if configPath := os.Getenv(watcherConfigVariable); configPath != "" {
		runWatchers(b, configPath)
		return
	}
	c := clustertest.Start(b, clustertest.Options{Controllers: 1, Gateways: 3})
	film := createAllocation(b, c.NewClient(), "film")
	pinProcess(b, os.Getpid(), 0, 1)
	for _, process := range c.GetManifest().Processes {
		if process.Role == devcluster.RoleGateway {
			pinProcess(b, process.PID, 1, 2)
		} else {
			pinProcess(b, process.PID, 0, 1)
		}
	}
	for _, rate := range []int{50, 500} {
		for range runCount {
			alone, _ := measureSaves(b, film, rate)
			saves, delays := measureWatchedSaves(b, c, film, rate)
			fmt.Printf("%d/s alone: %v; watched: %v; event: %v\n", rate, alone, saves, delays)
		}
	}
}

// measureSaves also returns the time of each acknowledgement, in Unix nanoseconds.
func measureSaves(b *testing.B, film *client.Allocation, rate int) (_ *latencies, acknowledgedAt []int64) {
	const seconds = 4
	acknowledgedAt = make([]int64, rate*(seconds+1))
	ctx, cancel := context.WithTimeout(b.Context(), seconds*time.Second)
	defer cancel()
	return runOpenLoop(ctx, time.Second/time.Duration(rate), func(index int) {
		saveFile(b, film, strconv.Itoa(index))
		acknowledgedAt[index] = time.Now().UnixNano()
	}), acknowledgedAt
}

// measureWatchedSaves also returns the delays from the acknowledgements to each watcher's events.
func measureWatchedSaves(b *testing.B, c *clustertest.Cluster, film *client.Allocation, rate int) (saves, delays *latencies) {
	command := exec.CommandContext(b.Context(), os.Args[0],
		"-test.run=^$", "-test.bench=Watchers", "-test.benchtime=1x", fmt.Sprint("-watchers=", *watcherCount))
	input, output, err := os.Pipe()
	require.NoError(b, err)
	defer input.Close()
	command.Env, command.ExtraFiles = append(os.Environ(), watcherConfigVariable+"="+c.GetManifest().Config), []*os.File{output}
	require.NoError(b, command.Start())
	pinProcess(b, command.Process.Pid, 2, 4)
	require.NoError(b, output.Close())
	decoder := gob.NewDecoder(input)
	require.NoError(b, decoder.Decode(new(bool)))
	saveFile(b, film, "takeover")

	saves, acknowledgedAt := measureSaves(b, film, rate)
	saveFile(b, film, "last")
	var receivedAt []map[int]int64
	require.NoError(b, decoder.Decode(&receivedAt))
	require.NoError(b, command.Wait())
	delays = new(latencies)
	for _, times := range receivedAt {
		require.Len(b, times, len(saves.samples))
		for index, unixNanoseconds := range times {
			delays.addSample(time.Duration(unixNanoseconds - acknowledgedAt[index]))
		}
	}
	return saves, delays
}

// runWatchers writes to descriptor 3 when all watchers have had an event, and at the end the times of the numbered events.
func runWatchers(b *testing.B, configPath string) {
	config, err := client.LoadConfig(configPath)
	require.NoError(b, err)
	openAllocation := func() *client.Allocation {
		connection, err := client.Open(b.Context(), config)
		require.NoError(b, err)
		return connection.Allocation("film")
	}
	film, receivedAt := openAllocation(), make([]map[int]int64, *watcherCount)
	version, err := film.GetVersion(b.Context())
	require.NoError(b, err)
	var watchers, starting sync.WaitGroup
	starting.Add(*watcherCount)
	for index := range receivedAt {
		receivedAt[index] = map[int]int64{}
		events := openAllocation().Watch(b.Context(), "", version)
		watchers.Go(func() {
			for event, err := range events {
				if !assert.NoError(b, err) || event.Path == "last" {
					return
				}
				if saveIndex, err := strconv.Atoi(event.Path); err == nil {
					receivedAt[index][saveIndex] = time.Now().UnixNano()
				} else if event.Path == "first" {
					starting.Done()
				}
			}
		})
	}
	saveFile(b, film, "first")
	starting.Wait()
	encoder := gob.NewEncoder(os.NewFile(3, "results"))
	require.NoError(b, encoder.Encode(true))
	watchers.Wait()
	require.NoError(b, encoder.Encode(receivedAt))
}

package performance

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

const (
	// clientsPerProcess keeps the connections of a process within a limit of 20,000 descriptors.
	clientsPerProcess = 1500
	// clientsPerAllocation share a key.
	clientsPerAllocation = 30
	// The controllers restart at the end of the second window.
	restartWindowIndex = 2
	restartWindowCount = 10

	clientProcessVariable = "OSTRAKA_BENCHMARK_CLIENTS"
)

var (
	clientCount     = flag.Int("clients", 3000, "number of Go clients of BenchmarkControllerRestart")
	mountCount      = flag.Int("mounts", 10, "number of its further clients that are mounts")
	clientRate      = flag.Float64("client-rate", 1000, "operations per second of all its Go clients")
	controllerCount = flag.Int("controllers", 3, "number of its controllers")
)

// clientTask is the input of one process with clients.
type clientTask struct {
	ConfigPath string
	FirstIndex int
	// Keys has the ID and the secret of each client.
	Keys [][2]string
	Rate float64
}

// loadResult has the latencies in each window, from the intended start of each operation.
type loadResult struct {
	Latencies [restartWindowCount][]time.Duration
	Errors    []string
}

func formatAllocationName(clientIndex int) string {
	return fmt.Sprint("film-", clientIndex/clientsPerAllocation)
}

// BenchmarkControllerRestart kills and starts all controllers beside active clients, each with its own connections and caches.
func BenchmarkControllerRestart(b *testing.B) {
	c := startCluster(b, clustertest.Options{Nodes: 60, Controllers: *controllerCount, Environment: []string{"GOGC=100"}})
	keys := createClientKeys(b, c)
	var loads []func(startTime time.Time) (loadResult, error)
	for first := 0; first < len(keys); first += clientsPerProcess {
		own := keys[first:min(first+clientsPerProcess, len(keys))]
		rate := *clientRate * float64(len(own)) / float64(len(keys))
		loads = append(loads, startClientProcess(b, clientTask{c.GetManifest().Config, first, own, rate}))
	}
	for index := range *mountCount {
		loads = append(loads, startMount(b, c, index*clientsPerAllocation))
	}
	startTime, results, finished := time.Now().Add(5*time.Second), make([]loadResult, len(loads)), make(chan error)
	go func() {
		finished <- runConcurrently(len(loads), len(loads), func(index int) (err error) {
			results[index], err = loads[index](startTime)
			return err
		})
	}()
	time.Sleep(time.Until(startTime.Add(restartWindowIndex * windowLength)))
	controllers := c.GetManifest().GetNames(devcluster.RoleController)
	c.Kill(controllers...)
	c.Start(controllers...)
	require.NoError(b, <-finished)

	writtenBytes := 0
	for _, name := range controllers {
		var readCount, writeCount int
		_, err := fmt.Sscanf(readText(b, fmt.Sprintf("/proc/%d/io", c.GetProcess(name).PID)), "rchar: %d\nwchar: %d", &readCount, &writeCount)
		require.NoError(b, err)
		writtenBytes += writeCount
	}
	// This includes their disks, and their traffic with the nodes.
	b.ReportMetric(float64(writtenBytes)/1024/float64(len(keys)+*mountCount), "KiB/client")
	b.ReportMetric(readCPUTimes(b, c)[devcluster.RoleController].Seconds(), "controller-cpu-s")
	reportClientResults(b, results)
}

func reportClientResults(b *testing.B, results []loadResult) {
	var milliseconds []float64
	for window := range restartWindowCount {
		var latencies []time.Duration
		for _, result := range results {
			latencies = append(latencies, result.Latencies[window]...)
		}
		slices.Sort(latencies)
		milliseconds = append(milliseconds, 1000*latencies[len(latencies)*99/100].Seconds())
	}
	var failures []string
	for _, result := range results {
		failures = append(failures, result.Errors...)
	}
	b.Logf("p99 in each window, ms: %.1f; first errors: %q", milliseconds, failures[:min(len(failures), 3)])
	b.ReportMetric(milliseconds[restartWindowIndex-1], "healthy-p99-ms")
	b.ReportMetric(slices.Max(milliseconds[restartWindowIndex:]), "worst-p99-ms")
	b.ReportMetric(float64(len(failures)), "errors")
	b.ReportMetric(0, "ns/op")
}

func createClientKeys(b *testing.B, c *clustertest.Cluster) [][2]string {
	admin, keys := c.NewClient(), make([][2]string, *clientCount)
	sharers := slices.Collect(slices.Chunk(keys, clientsPerAllocation))
	require.NoError(b, runConcurrently(len(sharers), 64, func(index int) error {
		name := formatAllocationName(index * clientsPerAllocation)
		if _, err := admin.CreateAllocation(b.Context(), name); err != nil {
			return err
		}
		key, err := admin.CreateKey(b.Context(), client.KeyOptions{Name: name, Grants: map[string]client.Access{name: client.AccessWrite}})
		for sharer := 0; err == nil && sharer < len(sharers[index]); sharer++ {
			sharers[index][sharer] = [2]string{key.ID, key.Secret.Reveal()}
		}
		return err
	}))
	return keys
}

// startClientProcess returns once each client has saved its file.
func startClientProcess(b *testing.B, task clientTask) (runLoad func(time.Time) (loadResult, error)) {
	command := exec.CommandContext(b.Context(), os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), clientProcessVariable+"=1", "GOMAXPROCS=8"), os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(b, errors.Join(inputErr, outputErr, command.Start()))
	b.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
	encoder, decoder := json.NewEncoder(input), json.NewDecoder(output)
	require.NoError(b, errors.Join(encoder.Encode(task), decoder.Decode(new(loadResult))))
	return func(startTime time.Time) (result loadResult, err error) {
		err = errors.Join(encoder.Encode(startTime), decoder.Decode(&result))
		return result, err
	}
}

func TestMain(m *testing.M) {
	if os.Getenv(clientProcessVariable) == "" {
		os.Exit(m.Run())
	}
	if err := runClientProcess(context.Background(), json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// fileAccess has the two operations of one client on its own file.
type fileAccess struct {
	saveFile func(content []byte) error
	openFile func() ([]byte, error)
}

func makeContent(clientIndex int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%8d", clientIndex), 512)
}

func runClientProcess(ctx context.Context, input *json.Decoder, output *json.Encoder) error {
	var task clientTask
	if err := input.Decode(&task); err != nil {
		return err
	}
	accesses := make([]fileAccess, len(task.Keys))
	err := runConcurrently(len(accesses), 32, func(index int) (err error) {
		accesses[index], err = openClient(ctx, &task, index)
		return err
	})
	if err != nil {
		return err
	}
	var startTime time.Time
	if err := errors.Join(output.Encode(loadResult{}), input.Decode(&startTime)); err != nil {
		return err
	}
	// The clients stay connected until the benchmark ends.
	return errors.Join(output.Encode(runOpenLoop(accesses, task.FirstIndex, task.Rate, startTime)), input.Decode(&startTime))
}

func openClient(ctx context.Context, task *clientTask, offset int) (fileAccess, error) {
	config, err := client.LoadConfig(task.ConfigPath)
	if err != nil {
		return fileAccess{}, err
	}
	config.AccessKey, config.SecretKey = task.Keys[offset][0], client.Secret(task.Keys[offset][1])
	config.Logger, config.CacheBytes = slog.New(slog.DiscardHandler), new(int64)
	connection, err := client.Open(ctx, config)
	if err != nil {
		return fileAccess{}, err
	}
	index := task.FirstIndex + offset
	allocation, path := connection.Allocation(formatAllocationName(index)), fmt.Sprint("file-", index)
	access := fileAccess{
		saveFile: func(content []byte) error {
			_, err := allocation.PutBytes(ctx, path, content, client.PutOptions{})
			return err
		},
		openFile: func() ([]byte, error) {
			content, _, err := allocation.Get(ctx, path)
			return content, err
		},
	}
	return access, access.saveFile(makeContent(index))
}

func startMount(b *testing.B, c *clustertest.Cluster, index int) (runLoad func(time.Time) (loadResult, error)) {
	directory := b.TempDir()
	command := c.NewCommand("mount", "--cache-dir", b.TempDir(), formatAllocationName(index), directory)
	log, err := command.StderrPipe()
	require.NoError(b, errors.Join(err, command.Start()))
	b.Cleanup(func() { require.NoError(b, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait())) })
	for lines := bufio.NewScanner(log); !strings.Contains(lines.Text(), "msg=mounted"); {
		previous := lines.Text()
		require.True(b, lines.Scan(), "the mount has exited; -mounts 0 omits it: %s", previous)
	}
	path := filepath.Join(directory, "mounted")
	access := fileAccess{
		saveFile: func(content []byte) error { return os.WriteFile(path, content, 0o600) },
		openFile: func() ([]byte, error) { return os.ReadFile(path) },
	}
	require.NoError(b, access.saveFile(makeContent(index)))
	return func(startTime time.Time) (loadResult, error) {
		return runOpenLoop([]fileAccess{access}, index, 2, startTime), nil
	}
}

// runOpenLoop uses the clients in turn. A quarter of the operations are saves, and the others are checked opens.
func runOpenLoop(accesses []fileAccess, firstIndex int, rate float64, startTime time.Time) (result loadResult) {
	var operations sync.WaitGroup
	var resultMutex sync.Mutex
	interval, order, clientMutexes := time.Duration(float64(time.Second)/rate), rand.Perm(len(accesses)), make([]sync.Mutex, len(accesses))
	for count, due := 0, rand.N(interval); due < restartWindowCount*windowLength; count, due = count+1, due+interval {
		time.Sleep(time.Until(startTime.Add(due)))
		operations.Go(func() {
			index := order[count%len(order)]
			clientMutexes[index].Lock()
			defer clientMutexes[index].Unlock()
			err := accesses[index].runOperation(makeContent(firstIndex + index))
			resultMutex.Lock()
			defer resultMutex.Unlock()
			result.Latencies[due/windowLength] = append(result.Latencies[due/windowLength], time.Since(startTime)-due)
			if err != nil {
				result.Errors = append(result.Errors, err.Error())
			}
		})
	}
	operations.Wait()
	return result
}

func (a fileAccess) runOperation(expected []byte) error {
	if rand.N(4) == 0 {
		return a.saveFile(expected)
	}
	content, err := a.openFile()
	if err == nil && !bytes.Equal(content, expected) {
		return errors.New("the content is wrong")
	}
	return err
}

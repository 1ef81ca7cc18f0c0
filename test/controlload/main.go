// Command controlload measures real controllers at the studio's numbers of nodes, allocations, keys and clients, on one machine.
// Its nodes, gateways and clients run only their connection to the controllers, and store no file.
// Each phase prints its duration, and the CPU time and bytes that it cost the controllers. It needs Linux.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

var (
	binaryPath       = flag.String("binary", "ostraka", "program that runs the controllers")
	parentDirectory  = flag.String("directory", "", "directory below which the controllers keep their data during the run")
	portBase         = flag.Int("port-base", 16000, "first loopback port; each controller takes three: API, peers and profiler")
	controllerCount  = flag.Int("controllers", 3, "number of controllers; the descriptor limit bounds the connections of each")
	nodeCount        = flag.Int("nodes", 600, "number of nodes")
	gatewayCount     = flag.Int("gateways", 35, "number of gateways")
	allocationCount  = flag.Int("allocations", 80_000, "number of allocations")
	keyCount         = flag.Int("keys", 30_000, "number of access keys")
	keyConcurrency   = flag.Int("key-concurrency", 280, "number of concurrent key creations")
	clientCount      = flag.Int("clients", 30_000, "number of clients, each with its own key")
	loginPeriod      = flag.Duration("login-period", 30*time.Second, "period over which the clients start")
	profileDirectory = flag.String("profile-directory", "", "directory for a CPU profile of each controller in each phase")
	isClientProcess  = flag.Bool("client-process", false, "run the clients that standard input describes")

	discardLogger = slog.New(slog.DiscardHandler)
)

const (
	allocationConcurrency = 1000
	stepInterval          = 100 * time.Millisecond
	idlePeriod            = 10 * time.Second
	// recoveryPeriod covers the reconnection of all clients after a restart.
	recoveryPeriod = 40 * time.Second
)

// benchmark is the state of one run.
type benchmark struct {
	controllers *controllerSet
	admin       *api.Client
	nodes       *nodeSet
	allocations []api.Allocation
	users       []user
}

// user is a client with its key and its only allocation.
type user struct {
	KeyID, Secret string
	Allocation    api.Allocation
	StartTime     time.Time
}

func main() {
	flag.Parse()
	run := runBenchmark
	if *isClientProcess {
		run = runClientProcess
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	if *clientCount > *keyCount {
		return fmt.Errorf("-clients=%d exceeds -keys=%d", *clientCount, *keyCount)
	}
	directory, err := os.MkdirTemp(*parentDirectory, "controlload-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	b := new(benchmark)
	if b.controllers, err = startControllers(directory); err != nil {
		return err
	}
	defer b.controllers.killProcesses()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, phase := range []struct {
		name      string
		unitCount int
		run       func(context.Context) (string, error)
	}{
		{"start nodes and gateways", 0, b.startProcesses},
		{"create allocations", *allocationCount, b.createAllocations},
		{"create keys", *keyCount, b.createKeys},
		{"settle", 0, waitIdle},
		{"idle without clients", 0, waitIdle},
		{"start clients", *clientCount, b.startClients},
		{"serve the load", 0, b.serveLoad},
		{"restart controllers", 0, b.restartControllers},
		{"idle with clients", 0, waitIdle},
	} {
		startTime, before := time.Now(), b.controllers.readUsage()
		waitForProfiles := b.controllers.startProfiles(ctx, phase.name)
		summary, err := phase.run(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
		elapsed := time.Since(startTime)
		fmt.Printf("%s: %.1f s; %s%s\n", phase.name, elapsed.Seconds(),
			describeUsage(before, b.controllers.readUsage(), elapsed, phase.unitCount), summary)
		waitForProfiles()
	}
	return nil
}

func waitIdle(context.Context) (string, error) {
	time.Sleep(idlePeriod)
	return "", nil
}

func (b *benchmark) startProcesses(ctx context.Context) (_ string, err error) {
	config, err := b.controllers.endpoint.newKeyConfig(b.controllers.secrets.AdminKey)
	if err != nil {
		return "", err
	}
	if b.admin, err = api.Connect(ctx, config); err != nil {
		return "", err
	}
	b.nodes, err = startNodesAndGateways(ctx, b.controllers)
	return "", err
}

// runConcurrently calls run with each index below count.
func runConcurrently(count, concurrency int, run func(index int) error) error {
	var tasks errgroup.Group
	tasks.SetLimit(concurrency)
	for index := range count {
		tasks.Go(func() error { return run(index) })
	}
	return tasks.Wait()
}

func (b *benchmark) createAllocations(ctx context.Context) (string, error) {
	b.allocations = make([]api.Allocation, *allocationCount)
	var creations latencyRecorder
	err := runConcurrently(*allocationCount, allocationConcurrency, func(index int) (err error) {
		name := fmt.Sprint("project-", index)
		return creations.repeatUntilSuccess(func() error {
			if b.allocations[index], err = b.admin.CreateAllocation(ctx, name); errors.Is(err, api.ErrAlreadyExists) {
				b.allocations[index], err = b.admin.ResolveAllocation(ctx, name)
			}
			return err
		})
	})
	return creations.takeSummary("creations"), err
}

func (b *benchmark) createKeys(ctx context.Context) (string, error) {
	b.users = make([]user, *keyCount)
	for index, project := range drawProjects(*keyCount, *allocationCount) {
		b.users[index].Allocation = b.allocations[project]
	}
	var creations latencyRecorder
	err := runConcurrently(*keyCount, *keyConcurrency, func(index int) error {
		u := &b.users[index]
		options := api.KeyOptions{Name: fmt.Sprint("user-", index), Grants: map[string]api.Access{u.Allocation.Name: api.AccessWrite}}
		return creations.repeatUntilSuccess(func() error {
			key, err := b.admin.CreateKey(ctx, options, nil)
			if err == nil {
				u.KeyID, u.Secret = key.ID, key.Secret.Reveal()
			}
			return err
		})
	})
	return creations.takeSummary("creations"), err
}

func (u *user) getAccessKey() security.AccessKey {
	return security.AccessKey{ID: u.KeyID, Secret: security.Secret(u.Secret)}
}

// serveLoad changes nothing at the controllers but the positions of the disks. It lasts until each client has polled.
func (b *benchmark) serveLoad(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, api.WatchMapEndpoint.Wait)
	defer cancel()
	var lookups latencyRecorder
	b.nodes.runLoad(ctx, b.users[:*clientCount], &lookups)
	return lookups.takeSummary("uncached checks"), nil
}

// restartControllers kills and starts all controllers, while the nodes check the grants of the studio's load.
func (b *benchmark) restartControllers(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryPeriod)
	defer cancel()
	var lookups latencyRecorder
	checkCount := make(chan int, 1)
	go func() { checkCount <- b.nodes.runLoad(ctx, b.users[:*clientCount], &lookups) }()
	time.Sleep(time.Second)
	b.controllers.killProcesses()
	startTime := time.Now()
	if err := b.controllers.startProcesses(); err != nil {
		return "", err
	}
	waitForStep := func(name string, isComplete func() bool) string {
		for !isComplete() {
			if !wait.Sleep(ctx, stepInterval) {
				return "; no " + name
			}
		}
		return fmt.Sprintf("; %s after %.1f s", name, time.Since(startTime).Seconds())
	}
	// The timeout keeps the client's backoff out of the times.
	summary := waitForStep("map", func() bool {
		ctx, cancel := context.WithTimeout(ctx, 2*stepInterval)
		defer cancel()
		return b.admin.Refresh(ctx) == nil
	})
	summary += waitForStep("status with all nodes up", func() bool {
		status, err := b.admin.GetStatus(ctx)
		return err == nil && status.NodesUp == *nodeCount
	})
	totalCount := <-checkCount
	return summary + fmt.Sprintf("; %d grant checks", totalCount) + cmp.Or(lookups.takeSummary("of them uncached"), ", all cached"), nil
}

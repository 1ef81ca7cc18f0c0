package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/tools/bench"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

const (
	// setUpConcurrency is the number of creations in flight in the whole cluster.
	setUpConcurrency = 256
	setUpFileName    = "set-up.json"
)

// runGenerators runs `ostraka bench --clients` in each of the machine's processes, and returns the results that they printed.
func runGenerators[Result any](ctx context.Context, m *machine, arguments ...string) (results []*Result, err error) {
	machineCount, processCount := len(m.hosts[roleGenerator]), m.countProcessesPerGenerator()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for processIndex := range processCount {
		// Consecutive indexes are on different machines, and so are the mounts.
		index := processIndex*machineCount + m.index
		name := formatName(kindClients, index)
		command := exec.Command(m.binary, "bench", "--json", "--config", m.getClientConfigPath(), "--keys-file", m.getPath(name+".keys.json"),
			"--clients", strconv.Itoa(m.clients.ClientCount), "--allocations", strconv.Itoa(m.allocationCount), "--timeout", m.timeout.String(),
			"--generators", strconv.Itoa(machineCount*processCount), "--generator-index", strconv.Itoa(index),
			"--concurrency", strconv.Itoa(max(1, setUpConcurrency/(machineCount*processCount))))
		command.Args = append(command.Args, arguments...)
		group.Go(func() {
			result := new(Result)
			processErr := m.runGenerator(ctx, name, command, result)
			mutex.Lock()
			defer mutex.Unlock()
			if err = errors.Join(err, processErr); processErr == nil {
				results = append(results, result)
			}
		})
	}
	group.Wait()
	return results, err
}

// runGenerator ignores the exit code, because a report with wrong answers is a result too.
func (m *machine) runGenerator(ctx context.Context, name string, command *exec.Cmd, result any) error {
	// The process of a killed command may still be running. It saves its keys when it is stopped.
	previous, err := m.findProcess(name)
	if err = errors.Join(err, devcluster.StopProcesses([]devcluster.Process{previous}), os.MkdirAll(m.getPath(""), 0o700)); err != nil {
		return err
	}
	output, err := os.Create(m.getPath(name + ".result.json"))
	if err != nil {
		return err
	}
	command.Stdout = output
	process, err := m.spawnProcess(name, kindClients, command)
	if err = errors.Join(err, output.Close()); err == nil {
		err = process.WaitForExit(ctx)
	}
	if err != nil {
		return errors.Join(err, devcluster.StopProcesses([]devcluster.Process{process}))
	}
	if err := readJSON(output.Name(), result); err != nil {
		return fmt.Errorf("%s printed no result (%w): %s", name, err, process.ReadLogTail(5))
	}
	return nil
}

// setUpClients keeps the durations of the first complete set-up, for the tables of later runs too.
func (m *machine) setUpClients(ctx context.Context) error {
	results, err := runGenerators[bench.SetUpDurations](ctx, m, "--set-up-only")
	var longest bench.SetUpDurations
	for _, result := range results {
		longest.AllocationSeconds = max(longest.AllocationSeconds, result.AllocationSeconds)
		longest.KeySeconds = max(longest.KeySeconds, result.KeySeconds)
	}
	if err != nil || longest.KeySeconds == 0 {
		return err
	}
	return writeJSON(m.getPath(setUpFileName), longest)
}

func (m *machine) runClients(ctx context.Context, report *machineReport) error {
	results, err := runGenerators[bench.ClientsReport](ctx, m,
		"--run-id", fmt.Sprintf("run-%d", m.startTime.Unix()), "--start-time", m.startTime.UTC().Format(time.RFC3339),
		"--start-up-time", m.clients.StartUpTime.String(), "--preload-time", m.clients.PreloadTime.String(),
		"--phases", m.clients.Phases.String(), "--window", m.window.String(),
		"--mounts", strconv.Itoa(m.clients.MountCount), "--mount-dir", m.getPath(""),
		"--echo-servers", m.joinAddresses(roleStorage), "--echo-rate", fmt.Sprint(m.clients.EchoRate))
	if len(results) > 0 {
		report.Clients = new(bench.ClientsReport)
	}
	for _, result := range results {
		err = errors.Join(err, report.Clients.Merge(result))
	}
	_ = readJSON(m.getPath(setUpFileName), &report.SetUp) // absent if the set-up never completed
	return err
}

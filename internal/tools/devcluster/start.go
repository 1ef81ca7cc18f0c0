package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// startTimeout leaves room for hundreds of processes on a few cores.
const startTimeout = 3 * time.Minute

// startProcesses starts those of the named processes that are not running, records
// them in cluster.json and waits until they listen. It returns them also with an error.
func (c *Cluster) startProcesses(ctx context.Context, manifest *Manifest, names []string) ([]Process, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	stopped, err := selectStopped(ctx, manifest, names)
	if err != nil {
		return nil, err
	}
	for _, process := range stopped {
		if err := checkPortsFree(manifest.Settings, process); err != nil {
			return nil, err
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, process := range stopped {
		group.Go(func() error { return c.spawnProcess(manifest.Settings, process) })
	}
	err = errors.Join(group.Wait(), c.writeManifest(manifest))
	started := make([]Process, len(stopped))
	for index, process := range stopped {
		started[index] = *process
	}
	if err != nil {
		return started, err
	}
	return started, waitUntilListening(ctx, started)
}

func selectStopped(ctx context.Context, manifest *Manifest, names []string) (stopped []*Process, err error) {
	isSelected := map[string]bool{}
	for _, name := range names {
		process, err := manifest.FindProcess(name)
		if err != nil {
			return nil, err
		}
		// `kill -9 PID; ostraka dev start NAME` must not mistake the dying process for a running one.
		if process.getState().killed {
			if err := process.WaitForExit(ctx); err != nil {
				return nil, err
			}
		}
		if !process.IsRunning() && !isSelected[name] {
			isSelected[name] = true
			stopped = append(stopped, process)
		}
	}
	return stopped, nil
}

func checkPortsFree(settings Settings, process *Process) error {
	for _, address := range settings.getAddresses(process.Role, process.Index) {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("%s cannot use its port: %w; stop the program that has it, or create the cluster with another --port-base",
				process.Name, err)
		}
		listener.Close()
	}
	return nil
}

// spawnProcess starts process and sets its PID and StartTime.
func (c *Cluster) spawnProcess(settings Settings, process *Process) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(executable, c.makeArguments(settings, process)...)
	command.Dir = c.directory
	// Later entries win, so the user's own GOMAXPROCS applies.
	command.Env = append(makeEnvironment(settings, process.Role), os.Environ()...)
	return process.Spawn(command)
}

// Spawn starts command, and sets PID and StartTime. Output that command does not redirect is appended to LogFile.
// The process outlives the caller.
func (p *Process) Spawn(command *exec.Cmd) error {
	if err := os.MkdirAll(filepath.Dir(p.LogFile), 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(p.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }()

	command.Stdout, command.Stderr = cmp.Or(command.Stdout, io.Writer(logFile)), logFile
	// In a session of its own, the process gets no signal from the terminal.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	// The PID cannot be reused before Wait reaps the child.
	defer func() { go command.Wait() }() //nolint:errcheck // The log file has the cause of an exit.
	state, err := readProcessState(command.Process.Pid)
	if err != nil {
		return errors.Join(fmt.Errorf("read the start time of %s: %w", p.Name, err), command.Process.Kill())
	}
	p.PID, p.StartTime = command.Process.Pid, state.startTime
	return nil
}

// makeEnvironment divides the cores among the nodes, and among the gateways. A Go process that believes it
// has them all spins on idle threads and keeps caches for each, at the expense of its neighbours.
func makeEnvironment(settings Settings, role Role) []string {
	coreCount := runtime.GOMAXPROCS(0)
	if role == RoleNode {
		return []string{fmt.Sprintf("GOMAXPROCS=%d", max(2, coreCount/settings.NodeCount))}
	}
	if role == RoleGateway {
		// The nodes do about twice the work of one gateway.
		coreCount = max(min(4, coreCount), coreCount/(settings.GatewayCount+2))
	}
	// A local cluster has no load balancer to wait for.
	return []string{fmt.Sprintf("GOMAXPROCS=%d", coreCount), "OSTRAKA_SHUTDOWN_DELAY=0s"}
}

package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	pollInterval = 20 * time.Millisecond
	// shutdownTimeout is how long a process may take to exit after SIGTERM before it gets SIGKILL.
	shutdownTimeout = 15 * time.Second
)

// Role is the command that a process runs.
type Role string

// The roles.
const (
	RoleController Role = "controller"
	RoleNode       Role = "node"
	RoleGateway    Role = "gateway"
)

// Process is one server of the cluster.
type Process struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Index counts the processes of one role from 0.
	Index int `json:"index"`
	// PID is kept after the process exits: a script that signalled PID 0 would hit its own process group.
	PID int `json:"pid"`
	// StartTime distinguishes the process from a later one with the same PID.
	StartTime      string `json:"start_time"`
	Address        string `json:"address"`
	MetricsAddress string `json:"metrics_address"`
	DataDirectory  string `json:"data_dir"`
	LogFile        string `json:"log_file"`
}

// processState is what the kernel reports about a PID.
type processState struct {
	startTime string
	// killed is set while SIGKILL is taking effect.
	killed bool
	// exited is set once the process has released its files, even if it has not been reaped.
	exited bool
}

// getState returns the kernel's state of the process, which has exited if its PID now belongs to another.
func (p *Process) getState() processState {
	state, err := readProcessState(p.PID)
	if err != nil || state.startTime != p.StartTime {
		return processState{exited: true}
	}
	return state
}

// IsRunning reports whether the process still holds its ports and its data directory. A paused process does.
func (p *Process) IsRunning() bool { return !p.getState().exited }

// Signal sends signal if the process is running, and never to another process that reuses its PID.
func (p *Process) Signal(signal syscall.Signal) error {
	if !p.IsRunning() {
		return nil
	}
	if err := syscall.Kill(p.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send signal %d to %s (PID %d): %w", signal, p.Name, p.PID, err)
	}
	return nil
}

// WaitForExit returns once the process is no longer running.
func (p *Process) WaitForExit(ctx context.Context) error {
	for p.IsRunning() {
		if !wait.Sleep(ctx, pollInterval) {
			return fmt.Errorf("wait for %s (PID %d) to exit: %w", p.Name, p.PID, ctx.Err())
		}
	}
	return nil
}

// ReadLogTail returns the last lineCount lines of the process's log, or the reason why it cannot be read.
func (p *Process) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(p.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// StopProcesses terminates the processes, and kills those that outlast shutdownTimeout.
func StopProcesses(processes []Process) error {
	// A paused process handles SIGTERM only after SIGCONT.
	if signalAndWait(processes, syscall.SIGTERM, syscall.SIGCONT) == nil {
		return nil
	}
	return signalAndWait(processes, syscall.SIGKILL)
}

func signalAndWait(processes []Process, signals ...syscall.Signal) (err error) {
	for _, process := range processes {
		for _, signal := range signals {
			err = errors.Join(err, process.Signal(signal))
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	for _, process := range processes {
		err = errors.Join(err, process.WaitForExit(ctx))
	}
	return err
}

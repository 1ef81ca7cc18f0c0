package injector

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"syscall"
)

// crashPattern matches the start of a report of the Go runtime, with its first stack trace.
var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*(\n.*){0,30}`)

type role string

const (
	roleController role = "controller"
	roleNode       role = "node"
	roleGateway    role = "gateway"
	roleClient     role = "client"
	roleMount      role = "mount"
)

// process is a server or a client, through all its restarts.
type process struct {
	name string
	role role
	host *host
	// addresses has the main address, then a gateway's forwarding address or a controller's peer address.
	addresses [2]string
	arguments []string
	// environment has further variables for the next start.
	environment   []string
	dataDirectory string
	logPath       string

	// command is nil while the process is stopped on purpose.
	command *exec.Cmd
	// exited is closed after exitError is set.
	exited    chan struct{}
	exitError error
	// ready is closed when the process prints a line, or exits. Only a client or a mount prints one. hasPrinted is then valid.
	ready      chan struct{}
	hasPrinted bool
}

func newCommand(prefix []string, arguments ...string) *exec.Cmd {
	arguments = slices.Concat(prefix, arguments)
	return exec.Command(arguments[0], arguments[1:]...)
}

func (p *process) start() error {
	if err := p.createBulkDirectory(); err != nil {
		return err
	}
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer io.Closer(log).Close()
	command := newCommand(p.host.commandPrefix, p.arguments...)
	// Twenty processes that each size themselves for all cores spend them on spinning threads.
	command.Env = slices.Concat([]string{"GOMAXPROCS=2"}, os.Environ(), p.environment)
	command.Stderr, command.SysProcAttr = log, makeChildAttributes()
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	exited, ready := make(chan struct{}), make(chan struct{})
	p.command, p.exited, p.ready = command, exited, ready
	go func() {
		p.hasPrinted = bufio.NewScanner(output).Scan()
		close(ready)
		p.exitError = command.Wait()
		close(exited)
	}()
	return nil
}

// checkRunning returns an error if the process has exited by itself.
func (p *process) checkRunning() error {
	if p.command == nil {
		return nil
	}
	select {
	case <-p.exited:
		return fmt.Errorf("%s exited by itself (%s); see %s", p.name, p.command.ProcessState, p.logPath)
	default:
		return nil
	}
}

func (p *process) kill() error {
	if p.command == nil {
		return nil
	}
	err := p.checkRunning()
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	<-p.exited
	p.command = nil
	return err
}

// terminate lets the process finish its work, and requires it to exit cleanly before ctx ends.
func (p *process) terminate(ctx context.Context) error {
	if p.command == nil {
		return nil
	}
	if err := p.command.Process.Signal(syscall.SIGTERM); err != nil {
		return errors.Join(p.kill(), err)
	}
	select {
	case <-ctx.Done():
		return errors.Join(fmt.Errorf("%s did not exit after SIGTERM", p.name), p.kill())
	case <-p.exited:
	}
	p.command = nil
	if p.exitError != nil {
		return fmt.Errorf("%s failed (%w); see %s", p.name, p.exitError, p.logPath)
	}
	return nil
}

// waitForExit requires the process to exit by itself before ctx ends.
func (p *process) waitForExit(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return fmt.Errorf("%s did not exit; see %s", p.name, p.logPath)
	case <-p.exited:
		p.command = nil
		return nil
	}
}

// countInLog returns the number of occurrences of text in the logs of all runs.
func (p *process) countInLog(text string) int {
	log, _ := os.ReadFile(p.logPath) // A process that never started has none.
	return bytes.Count(log, []byte(text))
}

// pause returns once every thread of the process has stopped.
func (p *process) pause() error {
	err := p.command.Process.Signal(syscall.SIGSTOP)
	for err == nil {
		if _, err = syscall.Wait4(p.command.Process.Pid, nil, syscall.WUNTRACED, nil); err == nil {
			return nil
		} else if errors.Is(err, syscall.EINTR) {
			err = nil
		}
	}
	return fmt.Errorf("pause %s (see %s): %w", p.name, p.logPath, err)
}

func (p *process) resume() error { return p.command.Process.Signal(syscall.SIGCONT) }

// checkLog returns an error if any run of the process reported a panic or a data race.
func (p *process) checkLog() error {
	log, _ := os.ReadFile(p.logPath) // A process that never started has none.
	if report := crashPattern.Find(log); report != nil {
		return fmt.Errorf("%s reported:\n%s", p.name, report)
	}
	return nil
}

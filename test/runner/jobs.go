package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// exitTimeout is the time in which a job's descendants close its output, after it has ended or was interrupted.
const exitTimeout = 30 * time.Second

var progressLinePattern = regexp.MustCompile(`(?m)^=== (RUN|PAUSE|CONT).*\n`)

// job is one command.
type job struct {
	name        string
	command     []string
	environment []string
	// coreCount is reserved while the job runs. It is 0 for work that depends on no clock, and uses the cores that the others leave idle.
	coreCount int
	// expectedSeconds orders the jobs, because a long one that starts last would leave the machine idle.
	expectedSeconds int
}

// runJobs prints the output of each job when it ends, and returns an error that names those that failed.
func runJobs(ctx context.Context, pool corePool, jobs []job, output io.Writer) error {
	jobs = slices.Clone(jobs)
	slices.SortStableFunc(jobs, func(a, b job) int {
		return cmp.Or(cmp.Compare(min(a.coreCount, 1), min(b.coreCount, 1)), cmp.Compare(b.expectedSeconds, a.expectedSeconds))
	})
	var (
		running     sync.WaitGroup
		outputMutex sync.Mutex
		failedNames []string
		reserveErr  error
	)
	startTime := time.Now()
	for _, j := range jobs {
		var release func()
		if release, reserveErr = pool.reserveCores(ctx, j.coreCount); reserveErr != nil {
			break
		}
		running.Go(func() {
			startOffset := time.Since(startTime)
			jobOutput, err := j.run(ctx)
			release()
			outputMutex.Lock()
			defer outputMutex.Unlock()
			fmt.Fprintf(output, "# %s, from %.0f s to %.0f s\n%s", j.name, startOffset.Seconds(), time.Since(startTime).Seconds(), jobOutput)
			if err != nil {
				failedNames = append(failedNames, j.name)
				fmt.Fprintf(output, "# %s failed: %v\n%s", j.name, err, describeMachineLoad())
			}
		})
	}
	running.Wait()
	if len(failedNames) > 0 {
		return errors.Join(reserveErr, errors.New(strings.Join(failedNames, "; ")))
	}
	return reserveErr
}

func (j job) run(ctx context.Context) (output []byte, err error) {
	arguments := j.command
	if j.coreCount == 0 {
		// The first command lowers the priority of the whole session, where Linux has that setting.
		arguments = append([]string{"sh", "-c", `{ echo 19 >/proc/self/autogroup; } 2>/dev/null; exec nice -n 19 "$@"`, "sh"}, arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), j.environment...)
	// Linux divides the CPU equally among sessions. Each process of a cluster has its own,
	// so a test's clients would starve if they shared one with the compilers and the other tests.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	command.WaitDelay = exitTimeout
	output, err = command.CombinedOutput()
	return progressLinePattern.ReplaceAll(output, nil), err
}

// describeMachineLoad helps to tell a starved test from a wrong one. It is empty outside Linux.
func describeMachineLoad() (description string) {
	for _, path := range []string{"/proc/loadavg", "/proc/pressure/cpu", "/proc/pressure/io"} {
		if content, err := os.ReadFile(path); err == nil {
			firstLine, _, _ := strings.Cut(string(content), "\n")
			description += fmt.Sprintf("# %s: %s\n", path, firstLine)
		}
	}
	return description
}

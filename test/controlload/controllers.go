package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	portsPerController = 3
	// clockTick is the unit of the times in /proc/PID/stat.
	clockTick = 10 * time.Millisecond
)

// endpoint is what a client needs to reach the controllers.
type endpoint struct {
	Addresses []string
	Authority string
}

func (e endpoint) newKeyConfig(key security.AccessKey) (api.Config, error) {
	credentials, err := key.NewCredentials(e.Authority)
	return api.Config{Controllers: e.Addresses, Credentials: credentials, Logger: discardLogger}, err
}

type controllerSet struct {
	directory string
	endpoint  endpoint
	secrets   *security.ControllerSecrets
	processes []*exec.Cmd
}

func formatAddress(controllerIndex, portOffset int) string {
	return fmt.Sprint("127.0.0.1:", *portBase+portsPerController*controllerIndex+portOffset)
}

func startControllers(directory string) (_ *controllerSet, err error) {
	c := &controllerSet{directory: directory}
	for index := range *controllerCount {
		c.endpoint.Addresses = append(c.endpoint.Addresses, formatAddress(index, 0))
	}
	if c.secrets, err = security.InitializeCluster(directory, c.endpoint.Addresses); err != nil {
		return nil, err
	}
	c.endpoint.Authority = c.secrets.Authority.GetCertificatePEM()
	return c, c.startProcesses()
}

func (c *controllerSet) startProcesses() error {
	var peers []string
	for index := range *controllerCount {
		peers = append(peers, fmt.Sprintf("controller-%d=%s", index, formatAddress(index, 1)))
	}
	for index := range *controllerCount {
		name := fmt.Sprint("controller-", index)
		process := exec.Command(*binaryPath, "controller", "--name", name, "--data-dir", filepath.Join(c.directory, name),
			"--listen", formatAddress(index, 0), "--pprof-listen", formatAddress(index, 2), "--peers", strings.Join(peers, ","),
			"--secrets-file", filepath.Join(c.directory, security.ControllerSecretsFileName), "--log-level", "error")
		process.Stderr = os.Stderr
		if err := process.Start(); err != nil {
			c.killProcesses()
			return err
		}
		c.processes = append(c.processes, process)
	}
	return nil
}

func (c *controllerSet) killProcesses() {
	for _, process := range c.processes {
		_ = process.Process.Kill() // It fails only if the process has exited.
	}
	for _, process := range c.processes {
		_ = process.Wait() // The error is the signal.
	}
	c.processes = nil
}

// processUsage counts from the start of a process. writtenBytes includes its files.
type processUsage struct {
	cpuTime      time.Duration
	writtenBytes int64
}

// readUsage returns the usage of each controller by process ID.
func (c *controllerSet) readUsage() map[int]processUsage {
	usages := map[int]processUsage{}
	for _, process := range c.processes {
		// A controller that has exited has empty files, and fails the next phase.
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", process.Process.Pid))
		io, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", process.Process.Pid))
		var userTicks, systemTicks, readBytes, writtenBytes int64
		if fields := strings.Fields(string(stat)); len(fields) > 14 {
			_, _ = fmt.Sscan(fields[13]+" "+fields[14], &userTicks, &systemTicks)
		}
		_, _ = fmt.Sscanf(string(io), "rchar: %d\nwchar: %d", &readBytes, &writtenBytes)
		usages[process.Process.Pid] = processUsage{time.Duration(userTicks+systemTicks) * clockTick, writtenBytes}
	}
	return usages
}

// describeUsage also divides the totals by unitCount, unless that is 0.
func describeUsage(before, after map[int]processUsage, elapsed time.Duration, unitCount int) string {
	var totalTime, busiestTime time.Duration
	var writtenBytes int64
	for id, usage := range after {
		totalTime, busiestTime = totalTime+usage.cpuTime-before[id].cpuTime, max(busiestTime, usage.cpuTime-before[id].cpuTime)
		writtenBytes += usage.writtenBytes - before[id].writtenBytes
	}
	description := fmt.Sprintf("controllers %.2f cores, the busiest %.2f, %d MiB written",
		totalTime.Seconds()/elapsed.Seconds(), busiestTime.Seconds()/elapsed.Seconds(), writtenBytes>>20)
	if unitCount > 0 {
		description += fmt.Sprintf(" (%.2f ms and %.1f KiB each)",
			1000*totalTime.Seconds()/float64(unitCount), float64(writtenBytes)/1024/float64(unitCount))
	}
	return description
}

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	// sampleInterval bounds what is lost of the counters of a killed process.
	sampleInterval = 2 * time.Second
	metricsTimeout = 500 * time.Millisecond
	// ticksPerSecond is USER_HZ, the unit of /proc/PID/stat.
	ticksPerSecond = 100
)

// The names of counters. Times are in core-seconds. The nodes' own counters have the names of their metrics.
const (
	timeTotal, timeIdle, timeDisk, timeStolen, timeInterrupts = "total", "idle", "iowait", "steal", "interrupts"
	// timeUser and timeSystem are those of the benchmark's processes, and processTimePrefix has their sum by kind.
	timeUser, timeSystem, processTimePrefix = "user", "system", "process "
	// ioStallSeconds is the time in which any task waited for a disk. Unlike timeDisk, it also counts while the cores are busy.
	ioStallSeconds = "io_stall"
	sentBytes      = "sent_bytes"

	requestsPrefix, requestsSuffix = `ostraka_node_requests_total{kind="`, `"}`
	durableSeconds, durableCount   = "ostraka_node_write_duration_seconds_sum", "ostraka_node_write_duration_seconds_count"
)

type counters map[string]float64

func (c counters) addCounters(other counters) {
	for name, value := range other {
		c[name] += value
	}
}

// phaseUsage is what one machine did during a phase.
type phaseUsage struct {
	Name     string        `json:"name"`
	Duration time.Duration `json:"duration_ns"`
	Counters counters      `json:"counters"`
	// SocketCount is the number of TCP sockets in use at the end.
	SocketCount int `json:"socket_count"`
}

// measurePhases returns after the last phase.
func (m *machine) measurePhases(ctx context.Context) (phases []phaseUsage, err error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	wait.Sleep(ctx, time.Until(m.startTime))
	previous, err := m.readCounters(ctx, system)
	endTime := m.startTime
	for _, phase := range m.listPhases() {
		usage := phaseUsage{Name: phase.Name, Duration: phase.Duration, Counters: counters{}}
		endTime = endTime.Add(phase.Duration)
		for isLast := false; !isLast && err == nil; {
			// A sample may take metricsTimeout, and none should begin late because of that.
			delay := time.Until(endTime)
			if isLast = delay < sampleInterval+2*metricsTimeout; !isLast {
				delay = sampleInterval
			}
			if !wait.Sleep(ctx, delay) {
				return phases, ctx.Err()
			}
			var current map[string]counters
			current, err = m.readCounters(ctx, system)
			for source, values := range current {
				for name, value := range values {
					usage.Counters[name] += value - previous[source][name]
				}
			}
			maps.Copy(previous, current)
		}
		if sockets, err := system.NetSockstat(); err == nil && len(sockets.Protocols) > 0 {
			usage.SocketCount = sockets.Protocols[0].InUse // TCP is the first
		}
		phases = append(phases, usage)
	}
	return phases, err
}

// readCounters returns them by source. A restarted process is a new source, which starts at zero.
func (m *machine) readCounters(ctx context.Context, system procfs.FS) (map[string]counters, error) {
	stat, statErr := system.Stat()
	devices, devicesErr := system.NetDev()
	processes, processesErr := m.listProcesses()
	cpu := stat.CPUTotal
	sources := map[string]counters{"machine": {
		timeTotal: cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal,
		timeIdle:  cpu.Idle, timeDisk: cpu.Iowait, timeStolen: cpu.Steal, timeInterrupts: cpu.IRQ + cpu.SoftIRQ,
		sentBytes: float64(devices.Total().TxBytes),
	}}
	// A kernel may lack pressure stall information.
	if pressure, err := system.PSIStatsForResource("io"); err == nil && pressure.Some != nil {
		sources["machine"][ioStallSeconds] = float64(pressure.Some.Total) / 1e6
	}
	metrics := make([]counters, len(processes))
	var group sync.WaitGroup
	for index, process := range processes {
		handle, err := system.Proc(process.PID)
		if err != nil || !process.IsRunning() {
			continue
		}
		if times, err := handle.Stat(); err == nil {
			sources[fmt.Sprint("process ", process.PID)] = counters{
				timeUser: float64(times.UTime) / ticksPerSecond, timeSystem: float64(times.STime) / ticksPerSecond,
				processTimePrefix + string(process.Role): times.CPUTime(),
			}
		}
		if s := m.servers[process.Name]; s != nil && s.metricsAddress != "" {
			group.Go(func() { metrics[index] = fetchMetrics(ctx, s.metricsAddress) })
		}
	}
	group.Wait()
	for index, values := range metrics {
		maps.DeleteFunc(values, func(name string, _ float64) bool {
			return !strings.HasPrefix(name, requestsPrefix) && name != durableSeconds && name != durableCount
		})
		if len(values) > 0 {
			sources[fmt.Sprint("metrics ", processes[index].PID)] = values
		}
	}
	return sources, errors.Join(statErr, devicesErr, processesErr)
}

// metricsClient uses no proxy of the environment.
var metricsClient = &http.Client{Timeout: metricsTimeout, Transport: &http.Transport{DisableCompression: true}}

// fetchMetrics returns nil for a process that does not answer.
func fetchMetrics(ctx context.Context, address string) counters {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := metricsClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	values, lines := counters{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[name] = value
		}
	}
	if lines.Err() != nil {
		return nil
	}
	return values
}

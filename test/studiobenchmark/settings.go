package main

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/tools/bench"
)

// role is that of a machine.
type role string

const (
	roleController role = "controller"
	roleStorage    role = "storage"
	roleGenerator  role = "generator"
	roleGateway    role = "gateway"
)

var roles = []role{roleController, roleStorage, roleGateway, roleGenerator}

// The phases whose names select faults.
const (
	phaseFaults            = "faults"
	phaseRackDown          = "rack-down"
	phaseControllerRestart = "controller-restart"
)

const (
	// maxClientsPerProcess keeps a generator process below 20,000 descriptors.
	maxClientsPerProcess = 250
	maxControllerCount   = 9
)

// settings are the same on all machines, except for host and the paths.
type settings struct {
	binary, serverBinary                                 string
	credentialsDirectory, dataDirectory, outputDirectory string
	host                                                 string
	hosts                                                map[role][]string
	portBase, nodesPerMachine, rackCount                 int

	allocationCount int
	clients         bench.ClientsConfig
	rate            float64
	window, timeout time.Duration
	startTime       time.Time
	seed            uint64
}

// hostList is a pflag.Value for the hosts of one role.
type hostList struct {
	hosts map[role][]string
	role  role
}

func (l hostList) String() string { return strings.Join(l.hosts[l.role], ",") }
func (hostList) Type() string     { return "names" }

func (l hostList) Set(text string) error {
	l.hosts[l.role] = strings.Fields(strings.ReplaceAll(text, ",", " "))
	return nil
}

// unixTime is a pflag.Value in seconds.
type unixTime struct{ *time.Time }

func (unixTime) String() string { return "" }
func (unixTime) Type() string   { return "seconds" }

func (t unixTime) Set(text string) error {
	seconds, err := strconv.ParseInt(text, 10, 64)
	*t.Time = time.Unix(seconds, 0)
	return err
}

func newSettings() (*settings, *pflag.FlagSet) {
	s := &settings{hosts: map[role][]string{}, clients: bench.NewClientsConfig()}
	flags := pflag.NewFlagSet("studiobenchmark", pflag.ContinueOnError)
	flags.StringVar(&s.binary, "binary", "bin/ostraka", "`path` of the ostraka that runs the clients and mounts")
	flags.StringVar(&s.serverBinary, "server-binary", "", "`path` of the ostraka that runs the servers, from release 0.2.0 (default --binary)")
	flags.StringVar(&s.credentialsDirectory, "credentials", "", "`directory` that init writes (local: in --data-dir)")
	flags.StringVar(&s.dataDirectory, "data-dir", "", "`directory` for this machine's data, keys and logs, which later runs reuse")
	flags.StringVar(&s.outputDirectory, "output-dir", "", "`directory` for this machine's report of one run")
	flags.StringVar(&s.host, "host", "", "this machine's `name` among the hosts of its role")
	for _, r := range roles {
		flags.Var(hostList{s.hosts, r}, string(r)+"-hosts", "machines of this role, separated by commas or spaces")
	}
	flags.IntVar(&s.portBase, "port-base", 7000, "first port; the cluster takes about two for each node")
	flags.IntVar(&s.nodesPerMachine, "nodes-per-machine", 10, "nodes on each storage machine")
	flags.IntVar(&s.rackCount, "racks", 15, "failure domains, over which the storage machines are spread")
	flags.IntVar(&s.allocationCount, "allocations", 80_000, "number of allocations")
	flags.IntVar(&s.clients.ClientCount, "clients", 30_000, "number of clients")
	flags.IntVar(&s.clients.MountCount, "mounts", 70, "number of the clients that are real mounts")
	flags.Float64Var(&s.rate, "rate", 25_000, "operations per second, to which the default phases are scaled")
	flags.Var(&s.clients.Phases, "phases", "NAME:DURATION:RATE[:FRAME_SHARE],...; the names "+
		phaseFaults+", "+phaseRackDown+" and "+phaseControllerRestart+" select faults (default: the whole schedule)")
	flags.DurationVar(&s.clients.StartUpTime, "start-up-time", 30*time.Second, "period in which the clients start")
	flags.DurationVar(&s.clients.PreloadTime, "preload-time", 30*time.Second, "period in which they save their files")
	flags.Float64Var(&s.clients.EchoRate, "echo-rate", 200, "echoes per second of each shape")
	flags.DurationVar(&s.window, "window", 10*time.Second, "length of each reported interval")
	flags.DurationVar(&s.timeout, "timeout", 30*time.Second, "limit on one operation with its retries")
	flags.Var(unixTime{&s.startTime}, "start-time", "Unix time at which the first client starts; run needs it")
	flags.Uint64Var(&s.seed, "seed", 1, "seed of the fault schedule")
	return s, flags
}

// validate also fills in the default phases.
func (s *settings) validate() error {
	if len(s.clients.Phases) == 0 {
		s.clients.Phases = makeDefaultPhases(s.rate)
	}
	storageCount := len(s.hosts[roleStorage])
	switch {
	case s.dataDirectory == "" || s.outputDirectory == "" || s.credentialsDirectory == "":
		return errors.New("--data-dir, --output-dir and --credentials are required")
	case len(s.hosts[roleController]) == 0 || len(s.hosts[roleController]) > maxControllerCount || len(s.hosts[roleGenerator]) == 0:
		return fmt.Errorf("--controller-hosts needs 1 to %d names, and --generator-hosts at least one", maxControllerCount)
	case storageCount < 2 || s.countNodes() < cluster.MemberCount || s.rackCount < 1:
		return fmt.Errorf("%d storage machines have %d nodes in %d racks, expected at least 2 machines, %d nodes and one rack",
			storageCount, s.countNodes(), s.rackCount, cluster.MemberCount)
	}
	base := bench.NewConfig()
	base.AllocationCount, base.Window, base.Timeout = s.allocationCount, s.window, s.timeout
	return s.clients.Validate(&base)
}

func makeDefaultPhases(rate float64) bench.Phases {
	makePhase := func(name string, seconds int, factor float64) bench.Phase {
		return bench.Phase{Name: name, Duration: time.Duration(seconds) * time.Second, Rate: factor * rate}
	}
	frames := makePhase("frames", 20, 0.25)
	frames.FrameShare = 0.02
	return bench.Phases{
		makePhase("quarter-load", 20, 0.25), frames, makePhase("half-load", 20, 0.5), makePhase("healthy", 40, 1),
		makePhase(phaseFaults, 300, 1), makePhase("repair", 40, 1), makePhase(phaseRackDown, 30, 1), makePhase("rack-repair", 30, 1),
		makePhase(phaseControllerRestart, 40, 1), makePhase("high-load", 20, 1.6), makePhase("overload", 20, 4), makePhase("recovery", 40, 1),
	}
}

func (s *settings) listPhases() bench.Phases { return s.clients.ListPhases(nil) }

func (s *settings) countNodes() int { return len(s.hosts[roleStorage]) * s.nodesPerMachine }

func (s *settings) getRack(machineIndex int) int { return machineIndex % s.rackCount }

func (s *settings) countProcessesPerGenerator() int {
	return (s.clients.ClientCount-1)/(len(s.hosts[roleGenerator])*maxClientsPerProcess) + 1
}

func (s *settings) getClientConfigPath() string {
	return filepath.Join(s.credentialsDirectory, security.ClientConfigFileName)
}

// endpoint is a host and the first of two ports. Ports are unique in the cluster, so any machines may share a host.
type endpoint struct {
	host string
	port int
}

func (e endpoint) getAddress(offset int) string {
	return net.JoinHostPort(e.host, strconv.Itoa(e.port+offset))
}

// getListenAddress exposes nothing to the network if the cluster is on one machine.
func (e endpoint) getListenAddress(offset int) string {
	if !net.ParseIP(e.host).IsLoopback() {
		e.host = "0.0.0.0"
	}
	return e.getAddress(offset)
}

func (e endpoint) getMetricsAddress() string { return endpoint{"127.0.0.1", e.port}.getAddress(1) }

// getEndpoint returns that of a machine's controller, echo server or gateway.
func (s *settings) getEndpoint(r role, index int) endpoint {
	firstIndexes := map[role]int{roleStorage: maxControllerCount, roleGateway: maxControllerCount + len(s.hosts[roleStorage])}
	return endpoint{s.hosts[r][index], s.portBase + 2*(firstIndexes[r]+index)}
}

func (s *settings) getNodeEndpoint(nodeIndex int) endpoint {
	firstIndex := maxControllerCount + len(s.hosts[roleStorage]) + len(s.hosts[roleGateway])
	return endpoint{s.hosts[roleStorage][nodeIndex/s.nodesPerMachine], s.portBase + 2*(firstIndex+nodeIndex)}
}

func (s *settings) joinAddresses(r role) string {
	addresses := make([]string, len(s.hosts[r]))
	for index := range addresses {
		addresses[index] = s.getEndpoint(r, index).getAddress(0)
	}
	return strings.Join(addresses, ",")
}

// formatName returns the name of a process, such as "node-7".
func formatName(kind string, index int) string { return fmt.Sprintf("%s-%d", kind, index) }

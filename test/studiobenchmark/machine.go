package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

const (
	// readinessTimeout covers machines that are started one after another.
	readinessTimeout  = 5 * time.Minute
	readinessInterval = 2 * time.Second
	logTailLineCount  = 50
)

// The kinds of processes.
const (
	kindController = "controller"
	kindNode       = "node"
	kindGateway    = "gateway"
	kindClients    = "clients"
	kindEcho       = "echo"
)

// machine controls the processes of one machine. They outlive it, and a file for each has its PID.
type machine struct {
	*settings
	role  role
	index int
	// servers is by name.
	servers map[string]*server
}

type server struct {
	name, kind     string
	arguments      []string
	metricsAddress string
	// faultMutex is held during a fault, and guards cancelWatch.
	faultMutex  sync.Mutex
	cancelWatch context.CancelFunc
}

func newMachine(s *settings, r role, index int) *machine {
	m := &machine{settings: s, role: r, index: index, servers: map[string]*server{}}
	addServer := func(kind string, index int, arguments ...string) *server {
		name := formatName(kind, index)
		arguments = append([]string{kind, "--name", name, "--data-dir", m.getPath(name)}, arguments...)
		m.servers[name] = &server{name: name, kind: kind, arguments: arguments, cancelWatch: func() {}}
		return m.servers[name]
	}
	own, controllers := s.getEndpoint(r, index), "--controllers="+s.joinAddresses(roleController)
	switch r {
	case roleController:
		var peers []string
		for peer := range s.hosts[r] {
			peers = append(peers, formatName(kindController, peer)+"="+s.getEndpoint(r, peer).getAddress(1))
		}
		addServer(kindController, index, "--listen", own.getListenAddress(0), "--advertise", own.getAddress(0),
			"--peer-listen", own.getListenAddress(1), "--peers", strings.Join(peers, ","),
			"--secrets-file", filepath.Join(s.credentialsDirectory, security.ControllerSecretsFileName))
	case roleStorage:
		for nodeIndex := index * s.nodesPerMachine; nodeIndex < (index+1)*s.nodesPerMachine; nodeIndex++ {
			node := s.getNodeEndpoint(nodeIndex)
			added := addServer(kindNode, nodeIndex, controllers, "--listen", node.getListenAddress(0), "--advertise", node.getAddress(0),
				"--metrics-listen", node.getMetricsAddress(), "--failure-domain", formatName("rack", s.getRack(index)),
				"--join-token-file", filepath.Join(s.credentialsDirectory, security.JoinTokenFileName))
			added.metricsAddress = node.getMetricsAddress()
		}
	case roleGateway:
		// The gateway serves only as a home, so its S3 port is not exposed.
		addServer(kindGateway, index, controllers, "--listen", own.getMetricsAddress(), "--forward-listen", own.getListenAddress(0),
			"--forward-advertise", own.getAddress(0),
			"--join-token-file", filepath.Join(s.credentialsDirectory, security.GatewayJoinTokenFileName))
	}
	return m
}

func (m *machine) getName() string { return formatName(string(m.role), m.index) }

func (m *machine) getPath(name string) string {
	return filepath.Join(m.dataDirectory, m.getName(), name)
}

const processFileSuffix = ".process.json"

// findProcess returns a process that is not running if none of that name was started.
func (m *machine) findProcess(name string) (process devcluster.Process, err error) {
	if err := readJSON(m.getPath(name+processFileSuffix), &process); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return process, err
	}
	return process, nil
}

func (m *machine) listProcesses() (processes []devcluster.Process, err error) {
	entries, err := os.ReadDir(m.getPath(""))
	for _, entry := range entries {
		if name, isProcess := strings.CutSuffix(entry.Name(), processFileSuffix); isProcess {
			process, findErr := m.findProcess(name)
			processes, err = append(processes, process), errors.Join(err, findErr)
		}
	}
	return processes, err
}

func (m *machine) spawnProcess(name, kind string, command *exec.Cmd) (devcluster.Process, error) {
	process := devcluster.Process{Name: name, Role: devcluster.Role(kind), LogFile: m.getPath(name + ".log")}
	if err := process.Spawn(command); err != nil {
		return process, err
	}
	return process, writeJSON(m.getPath(name+processFileSuffix), process)
}

// makeEnvironment lets the caller's own variables win. Many nodes share a machine's cores.
func makeEnvironment(kind string) []string {
	defaults := map[string][]string{kindNode: {"GOMAXPROCS=2"}, kindEcho: {"GOMAXPROCS=2"}, kindGateway: {"OSTRAKA_SHUTDOWN_DELAY=0s"}}
	return slices.Concat(defaults[kind], os.Environ())
}

// startServer does nothing if the server is running.
func (m *machine) startServer(s *server) error {
	if process, err := m.findProcess(s.name); err != nil || process.IsRunning() {
		return err
	}
	command := exec.Command(m.serverBinary, s.arguments...)
	command.Env = makeEnvironment(s.kind)
	_, err := m.spawnProcess(s.name, s.kind, command)
	return err
}

// startServers returns once all nodes of the cluster are up and, on a generator, its share of the set-up is done.
func (m *machine) startServers(ctx context.Context) error {
	for _, s := range m.servers {
		if err := m.startServer(s); err != nil {
			return err
		}
	}
	readinessContext, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	for {
		wait.Sleep(readinessContext, readinessInterval)
		if err := m.checkServersRun(); err != nil || m.role != roleGenerator {
			return err
		}
		nodeCount, err := m.countNodesUp(readinessContext)
		if nodeCount >= m.countNodes() {
			return m.setUpClients(ctx)
		}
		if readinessContext.Err() != nil {
			return errors.Join(fmt.Errorf("%d of %d nodes are up: %w", nodeCount, m.countNodes(), readinessContext.Err()), err)
		}
	}
}

func (m *machine) checkServersRun() (err error) {
	for name := range m.servers {
		if process, findErr := m.findProcess(name); findErr != nil || !process.IsRunning() {
			err = errors.Join(err, findErr, fmt.Errorf("%s is not running: %s", name, process.ReadLogTail(5)))
		}
	}
	return err
}

// countNodesUp logs in and asks for the status, as `ostraka status` does.
func (m *machine) countNodesUp(ctx context.Context) (int, error) {
	config, err := client.LoadConfig(m.getClientConfigPath())
	if err != nil {
		return 0, err
	}
	admin, err := client.Open(ctx, config)
	if err != nil {
		return 0, err
	}
	defer func() { _ = admin.Close() }() // it has written nothing
	status, err := admin.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	return status.NodesUp, nil
}

func (m *machine) stopProcesses(context.Context) error {
	processes, err := m.listProcesses()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, devcluster.StopProcesses(processes))
}

// runSchedule returns at the end of the last phase, and writes the machine's report also after an error.
func (m *machine) runSchedule(ctx context.Context) error {
	if !time.Now().Before(m.startTime) {
		return fmt.Errorf("--start-time is missing or has passed: %v", m.startTime)
	}
	if err := m.checkServersRun(); err != nil {
		return err
	}
	if m.role == roleStorage {
		echoServer, err := m.startEchoServer()
		defer func() { _ = devcluster.StopProcesses([]devcluster.Process{echoServer}) }() // the action stop repeats it
		if err != nil {
			return err
		}
	}
	report := &machineReport{Name: m.getName(), Role: m.role, Host: m.hosts[m.role][m.index], StartTime: m.startTime}
	var group errgroup.Group
	group.Go(func() (err error) {
		report.Phases, err = m.measurePhases(ctx)
		return err
	})
	group.Go(func() (err error) {
		report.Recoveries, err = m.applyFaults(ctx)
		return err
	})
	if m.role == roleGenerator {
		group.Go(func() error { return m.runClients(ctx, report) })
	}
	err := errors.Join(group.Wait(), m.checkServersRun())
	if err != nil {
		report.Failure = err.Error()
	}
	// The last echoes need their server.
	wait.Sleep(ctx, time.Second)
	return errors.Join(err, report.writeFile(m.outputDirectory), m.copyLogTails())
}

// startEchoServer starts a process of its own, as a node has. Servers in one process stall together, which no quorum hides.
func (m *machine) startEchoServer() (devcluster.Process, error) {
	executable, err := os.Executable()
	if err != nil {
		return devcluster.Process{}, err
	}
	command := exec.Command(executable, kindEcho, m.getEndpoint(m.role, m.index).getListenAddress(0))
	command.Env = makeEnvironment(kindEcho)
	return m.spawnProcess(kindEcho, kindEcho, command)
}

func (m *machine) copyLogTails() error {
	processes, err := m.listProcesses()
	var tails strings.Builder
	for _, process := range processes {
		fmt.Fprintf(&tails, "==> %s <==\n%s\n", process.Name, process.ReadLogTail(logTailLineCount))
	}
	return errors.Join(err, os.WriteFile(filepath.Join(m.outputDirectory, m.getName()+".log"), []byte(tails.String()), 0o600))
}

func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return security.WritePrivateFile(path, content)
}

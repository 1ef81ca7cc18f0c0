package injector

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
	"github.com/picoleta/ostraka/test/faults/workload"
)

const (
	controllerCount = 3
	gatewayCount    = 3
	// spareCount is the number of nodes that can run beside the 10 members.
	spareCount = 5
	// PortCount is the number of ports from Config.PortBase that a cluster uses.
	PortCount = 2 * (controllerCount + record.MemberCount + gatewayCount + workload.ClientCount + spareCount)
)

// cluster is the servers and the clients of a test. Between episodes it has exactly 10 nodes, so every node fault hits every allocation.
//
// It is started with the commands of a real cluster, because `ostraka dev up` cannot put processes on different hosts.
type cluster struct {
	// network is nil if all processes share the loopback interface.
	network                               *network
	controllers, nodes, gateways, clients []*process
	// mounts and mountClients are empty unless an episode needs them. No fault hits the latter.
	mounts, mountClients []*process
	// spares provide the hosts and addresses for new nodes. A removed node becomes one.
	spares []*process
	// removedNodes have exited for good.
	removedNodes        []*process
	clientConfig        string
	spreads             bool
	usesBulkDirectories bool
	// observer is never subject to a fault.
	observer *client.Client
}

func (c *cluster) getServers() []*process { return slices.Concat(c.controllers, c.nodes, c.gateways) }

func (c *cluster) getProcesses() []*process {
	return slices.Concat(c.getServers(), c.clients, c.mounts)
}

func (c *cluster) getWorkloads() []*process { return slices.Concat(c.clients, c.mountClients) }

// createCluster creates the hosts and the credentials, and starts nothing.
func createCluster(config Config) (c *cluster, err error) {
	c = &cluster{
		clientConfig: filepath.Join(config.Directory, "credentials", "client.toml"),
		spreads:      config.Spreads, usesBulkDirectories: config.UsesBulkDirectories,
	}
	if IsRouter() {
		if c.network, err = newNetwork(); err != nil {
			return nil, err
		}
	}
	err = errors.Join(os.MkdirAll(filepath.Join(config.Directory, "logs"), 0o700),
		c.addProcesses(config, &c.controllers, roleController, controllerCount), c.addProcesses(config, &c.nodes, roleNode, record.MemberCount),
		c.addProcesses(config, &c.gateways, roleGateway, gatewayCount), c.addProcesses(config, &c.clients, roleClient, workload.ClientCount),
		c.addProcesses(config, &c.spares, roleNode, spareCount))
	if err == nil && slices.ContainsFunc(config.Episodes, NeedsMounts) {
		err = c.addMounts(config)
	}
	if err != nil {
		return nil, err
	}
	initialize := exec.Command(config.Binary, "cluster", "init", "--dir", filepath.Dir(c.clientConfig),
		"--controllers", c.joinControllerAddresses())
	if output, err := initialize.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("ostraka cluster init: %w: %s", err, output)
	}
	for _, server := range c.getServers() {
		server.arguments = append([]string{config.Binary}, c.makeServerArguments(server)...)
	}
	return c, c.setClientArguments(config)
}

func (c *cluster) addProcesses(config Config, processes *[]*process, processRole role, count int) (err error) {
	for index := range count {
		port := config.PortBase + 2*(len(c.getProcesses())+len(c.spares))
		added := newProcess(config, processRole, index)
		if c.network != nil {
			if added.host, err = c.network.addHost(); err != nil {
				return err
			}
		}
		added.addresses = [2]string{fmt.Sprint(added.host.address, ":", port), fmt.Sprint(added.host.address, ":", port+1)}
		*processes = append(*processes, added)
	}
	return nil
}

func newProcess(config Config, processRole role, index int) *process {
	name := fmt.Sprint(processRole, "-", index)
	return &process{
		name: name, role: processRole, host: &host{address: "127.0.0.1"},
		dataDirectory: filepath.Join(config.Directory, "data", name), logPath: filepath.Join(config.Directory, "logs", name+".log"),
	}
}

func (c *cluster) joinControllerAddresses() string {
	return joinTexts(c.controllers, func(p *process) string { return p.addresses[0] })
}

func joinTexts(processes []*process, format func(*process) string) string {
	texts := make([]string, len(processes))
	for index, element := range processes {
		texts[index] = format(element)
	}
	return strings.Join(texts, ",")
}

func (c *cluster) makeServerArguments(server *process) []string {
	credentials := filepath.Dir(c.clientConfig)
	arguments := []string{string(server.role), "--name", server.name, "--listen", server.addresses[0]}
	if server.role == roleNode && c.usesBulkDirectories {
		// Both are below dataDirectory, so that a wipe or an image covers both.
		arguments = append(arguments, "--data-dir", filepath.Join(server.dataDirectory, "main"), bulkFlag, server.getBulkDirectory())
	} else {
		arguments = append(arguments, "--data-dir", server.dataDirectory)
	}
	if server.role == roleController {
		peers := joinTexts(c.controllers, func(p *process) string { return p.name + "=" + p.addresses[1] })
		return append(arguments, "--peers", peers, "--secrets-file", filepath.Join(credentials, "controller-secrets.toml"))
	}
	tokenFileName := "join-token"
	if server.role == roleGateway {
		arguments, tokenFileName = append(arguments, "--allow-plain-http", "--forward-listen", server.addresses[1]), "gateway-join-token"
	}
	return append(arguments, "--controllers", c.joinControllerAddresses(), "--join-token-file", filepath.Join(credentials, tokenFileName))
}

func getEndpoint(gateway *process) string { return "http://" + gateway.addresses[0] }

// setClientArguments makes each client run this program's workload command.
func (c *cluster) setClientArguments(config Config) error {
	executable, err := os.Executable()
	startTime := record.GetTime()
	for index, child := range c.clients {
		child.arguments = []string{
			executable, "workload", "--config", c.clientConfig, "--record", config.GetRecordDirectory(),
			"--endpoints", joinTexts(c.gateways, getEndpoint),
			fmt.Sprint("--client=", index), fmt.Sprint("--rate=", config.Rate), fmt.Sprint("--seed=", config.Seed),
			fmt.Sprint("--start-time=", startTime),
			fmt.Sprint("--large-percent=", config.LargePercent),
		}
	}
	return err
}

// start returns once the workload is running.
func (c *cluster) start(ctx context.Context) (err error) {
	if err := applyToAll(c.getServers(), (*process).start); err != nil {
		return err
	}
	if c.observer, err = workload.Connect(ctx, c.clientConfig); err != nil {
		return err
	}
	if err := workload.CreateAllocations(ctx, c.observer); err != nil {
		return err
	}
	if c.spreads {
		if err := workload.SpreadAllocations(ctx, c.observer); err != nil {
			return err
		}
	}
	if err := c.waitUntilServing(ctx, c.getServers()); err != nil {
		return err
	}
	if err := c.startProcesses(ctx, c.mounts); err != nil {
		return err
	}
	if err := c.startClients(ctx); err != nil {
		return err
	}
	return c.waitUntilServing(ctx, c.mountClients)
}

// startClients does not wait for the mounts' client, which is ready only after a write.
func (c *cluster) startClients(ctx context.Context) error {
	return errors.Join(applyToAll(c.mountClients, (*process).start), c.startProcesses(ctx, c.clients))
}

func (c *cluster) startProcesses(ctx context.Context, processes []*process) error {
	if err := applyToAll(processes, (*process).start); err != nil {
		return err
	}
	return c.waitUntilServing(ctx, processes)
}

func (c *cluster) stopClients(ctx context.Context) error {
	return applyToAll(c.getWorkloads(), func(child *process) error { return child.terminate(ctx) })
}

package injector

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
)

// routerVariable is set for a process that ReexecuteAsRouter started.
const routerVariable = "FAULTTEST_ROUTER"

// ErrNoNamespaces means that this machine or user cannot create the network for partitions.
var ErrNoNamespaces = errors.New("network namespaces are unavailable")

// IsRouter reports whether this process has a network namespace of its own, without any route to the outside.
func IsRouter() bool { return os.Getenv(routerVariable) != "" }

// ReexecuteAsRouter starts this program again, with the same arguments, in a new network namespace.
func ReexecuteAsRouter() (*exec.Cmd, error) {
	// The probe runs each program and uses each kernel feature that network needs.
	probe := exec.Command("sh", "-c", "ip link add probe0 type veth peer name probe1 && ip rule add from 10.0.0.1 blackhole && "+
		"echo 1 > /proc/sys/net/ipv4/ip_forward && nsenter --net=/proc/self/ns/net true")
	attributes, err := makeRouterAttributes()
	if err != nil {
		return nil, err
	}
	probe.SysProcAttr = attributes
	if output, err := probe.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %w: %s", ErrNoNamespaces, err, strings.TrimSpace(string(output)))
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.Command(executable, os.Args[1:]...)
	command.Env, command.SysProcAttr = append(os.Environ(), routerVariable+"=1"), attributes
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command, command.Start()
}

// network gives each process a host: a network namespace whose only link goes to this process's own, the router.
// A partition is a set of routing rules there that drop packets silently. The router itself reaches every host.
type network struct{ hostCount int }

// host is a network namespace, or the machine's loopback interface.
type host struct {
	address string
	// commandPrefix runs a command on the host.
	commandPrefix []string
	// holderInput keeps the namespace alive. The kernel closes it however this process ends.
	holderInput io.Closer
}

func newNetwork() (*network, error) {
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0o600); err != nil {
		return nil, err
	}
	return new(network), runIPCommands(nil, "link set lo up")
}

func (n *network) addHost() (*host, error) {
	n.hostCount++
	holder := exec.Command("cat")
	holder.SysProcAttr = makeHostAttributes()
	input, err := holder.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := holder.Start(); err != nil {
		return nil, err
	}
	pid, link, subnet := strconv.Itoa(holder.Process.Pid), fmt.Sprint("host", n.hostCount), fmt.Sprint("198.18.", n.hostCount)
	added := &host{address: subnet + ".2", commandPrefix: []string{"nsenter", "--net=/proc/" + pid + "/ns/net"}, holderInput: input}
	return added, errors.Join(
		runIPCommands(nil, "link add "+link+" type veth peer name uplink netns "+pid, "address add "+subnet+".1/24 dev "+link,
			"link set "+link+" up"),
		runIPCommands(added.commandPrefix, "link set lo up", "address add "+subnet+".2/24 dev uplink",
			"link set uplink up", "route add default via "+subnet+".1"))
}

// maxRulePriority is below that of the main routing table.
const maxRulePriority = 30000

// link is the direction from one process to another.
type link struct{ from, to *process }

// changeRules adds or deletes, as action says, the rules that drop the packets of links.
// The kernel refuses a duplicate rule, so partitions that overlap need different priorities.
func changeRules(action string, priority int, links []link) error {
	var commands []string
	for _, cut := range links {
		commands = append(commands, fmt.Sprintf("rule %s priority %d from %s to %s blackhole",
			action, priority, cut.from.host.address, cut.to.host.address))
	}
	return runIPCommands(nil, commands...)
}

func runIPCommands(commandPrefix []string, commands ...string) error {
	command := newCommand(commandPrefix, "ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip -batch: %w: %s", err, output)
	}
	return nil
}

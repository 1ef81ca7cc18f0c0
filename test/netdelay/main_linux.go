// Command netdelay runs a command in a new network namespace, whose loopback connections have a longer round trip.
//
//	go run ./test/netdelay -round-trip 3ms scripts/bench-ostraka.sh studio
//
// It works with any build of the servers, and with other products, on kernels without netem. It needs root and iproute2.
// The command reaches no other network. Only IPv4 is delayed.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	deviceName = "delay0"
	// queueCount threads share the connections. One carries about 1 GiB/s.
	queueCount = 4
	// directionFilter is classic BPF for "the destination port exceeds the source port". So each connection has the whole
	// delay in one direction, normally that of the replies, and half of the packets cost nothing.
	directionFilter = "6,40 0 0 34,7 0 0 0,40 0 0 36,45 0 1 0,6 0 0 4294967295,6 0 0 0"
)

func main() {
	roundTrip := flag.Duration("round-trip", 3*time.Millisecond, "time to add to each round trip")
	flag.Parse()
	if flag.NArg() == 0 || *roundTrip <= 0 {
		log.Fatal("usage: netdelay [-round-trip POSITIVE_DURATION] COMMAND [ARGUMENT...]")
	}
	// The namespace belongs to this thread, and to the processes that it starts.
	runtime.LockOSThread()
	if err := createNamespace(*roundTrip); err != nil {
		log.Fatal(err)
	}
	err := runCommand(flag.Args())
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		os.Exit(exit.ExitCode())
	} else if err != nil {
		log.Fatal(err)
	}
}

func createNamespace(roundTrip time.Duration) error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace, which needs root: %w", err)
	}
	for range queueCount {
		queue, err := openQueue(roundTrip)
		if err != nil {
			return fmt.Errorf("create TUN device %s: %w", deviceName, err)
		}
		go func() { log.Fatal(queue.returnPackets()) }()
	}
	for setting, value := range map[string]string{"route_localnet": "1", "accept_local": "1", "rp_filter": "0"} {
		for _, device := range []string{"all", deviceName} {
			if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+device+"/"+setting, []byte(value), 0); err != nil {
				return err
			}
		}
	}
	for _, arguments := range [][]string{
		{"ip", "link", "set", "lo", "up", "mtu", "65535"},
		{"ip", "link", "set", deviceName, "up", "mtu", "65535", "txqueuelen", "16384"},
		{"tc", "qdisc", "add", "dev", "lo", "clsact"},
		{
			"tc", "filter", "add", "dev", "lo", "egress", "protocol", "ip", "bpf", "bytecode", directionFilter,
			"action", "mirred", "egress", "redirect", "dev", deviceName,
		},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, output)
		}
	}
	return nil
}

// runCommand outlasts the command also after a signal, because its connections stop with this process.
func runCommand(arguments []string) error {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGINT, unix.SIGTERM)
	if err := command.Start(); err != nil {
		return err
	}
	go func() {
		for received := range signals {
			_ = command.Process.Signal(received) // fails only if the command has exited
		}
	}()
	return command.Wait()
}

// Command studiobenchmark runs the studio's load from independent clients through a schedule of faults, on one machine
// or on many, and prints where the time went. docs/studio-benchmark.md describes its use.
//
// Machines send each other no commands. Each derives the same schedule from the same flags, and applies its own part by the clock.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/tools/bench"
)

const usage = `usage: studiobenchmark local [FLAGS]       everything, on this machine
       studiobenchmark init [FLAGS]        write the credentials that all machines need
       studiobenchmark ROLE start [FLAGS]  start this machine's servers; a generator also sets up
       studiobenchmark ROLE run [FLAGS]    apply this machine's part of the schedule
       studiobenchmark ROLE stop [FLAGS]
       studiobenchmark table DIRECTORY...  print the tables from the machines' output directories
       studiobenchmark echo HOST:PORT      serve the echoes of 'ostraka bench --echo-servers'
ROLE is controller, storage, gateway or generator.
`

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:])
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runCommand(ctx context.Context, arguments []string) error {
	s, flags := newSettings()
	flags.Usage = func() { fmt.Fprintf(os.Stderr, "%s\n%s", usage, flags.FlagUsages()) }
	if err := flags.Parse(arguments); errors.Is(err, pflag.ErrHelp) {
		return nil
	} else if err != nil {
		return err
	}
	s.serverBinary = cmp.Or(s.serverBinary, s.binary)
	command, action := flags.Arg(0), actions[flags.Arg(1)]
	switch {
	case command == "table" && flags.NArg() > 1:
		return writeTables(os.Stdout, flags.Args()[1:])
	case command == kindEcho && flags.NArg() == 2:
		return serveEchoes(ctx, flags.Arg(1))
	case command == "local" && flags.NArg() == 1:
		return runLocally(ctx, s, flags)
	case command == "init" && flags.NArg() == 1:
		return createCredentials(ctx, s)
	case !slices.Contains(roles, role(command)) || action == nil || flags.NArg() != 2:
		return fmt.Errorf("unknown command %q\n%s", strings.Join(flags.Args(), " "), usage)
	}
	if err := s.validate(); err != nil {
		return err
	}
	index := slices.Index(s.hosts[role(command)], s.host)
	if index < 0 {
		return fmt.Errorf("--host %q is not in --%s-hosts", s.host, command)
	}
	return action(newMachine(s, role(command), index), ctx)
}

var actions = map[string]func(*machine, context.Context) error{
	"start": (*machine).startServers, "run": (*machine).runSchedule, "stop": (*machine).stopProcesses,
}

func serveEchoes(ctx context.Context, address string) error {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		context.AfterFunc(ctx, func() { listener.Close() })
		bench.ServeEchoes(listener)
	}
	return err
}

func createCredentials(ctx context.Context, s *settings) error {
	if s.credentialsDirectory == "" || len(s.hosts[roleController]) == 0 {
		return errors.New("--credentials and --controller-hosts are required")
	}
	command := exec.CommandContext(ctx, s.serverBinary,
		"cluster", "init", "--dir", s.credentialsDirectory, "--controllers", s.joinAddresses(roleController))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", command, err, output)
	}
	return nil
}

// localDefaults scale the full size down to about 4 cores.
var localDefaults = map[string]string{
	"controller-hosts": repeatLoopback(3), "storage-hosts": repeatLoopback(15), "generator-hosts": repeatLoopback(2),
	"gateway-hosts":     repeatLoopback(2),
	"nodes-per-machine": "2", "allocations": "800", "clients": "300", "rate": "250", "echo-rate": "20", "mounts": "2",
}

func repeatLoopback(count int) string { return strings.Repeat(",127.0.0.1", count)[1:] }

// runLocally performs the actions of all machines in this process.
func runLocally(ctx context.Context, s *settings, flags *pflag.FlagSet) (err error) {
	// localStartDelay lets the generators load their keys.
	const localStartDelay = 5 * time.Second
	for name, value := range localDefaults {
		if !flags.Changed(name) {
			err = errors.Join(err, flags.Set(name, value))
		}
	}
	if !flags.Changed("credentials") {
		s.credentialsDirectory = filepath.Join(s.dataDirectory, "credentials")
	}
	if err = errors.Join(err, s.validate()); err != nil {
		return err
	}
	if _, err := os.Stat(s.getClientConfigPath()); err != nil {
		if err := createCredentials(ctx, s); err != nil {
			return err
		}
	}
	runOnAll := func(ctx context.Context, action string) error {
		group, ctx := errgroup.WithContext(ctx)
		for _, r := range roles {
			for index := range s.hosts[r] {
				group.Go(func() error { return actions[action](newMachine(s, r, index), ctx) })
			}
		}
		return group.Wait()
	}
	if err = runOnAll(ctx, "start"); err == nil {
		s.startTime = time.Now().Add(localStartDelay).Truncate(time.Second)
		err = runOnAll(ctx, "run")
	}
	if err = errors.Join(err, runOnAll(context.WithoutCancel(ctx), "stop")); err != nil {
		return err
	}
	return writeTables(os.Stdout, []string{s.outputDirectory})
}

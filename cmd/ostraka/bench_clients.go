package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/picoleta/ostraka/internal/tools/bench"
)

// benchClientsOptions holds the flags of `ostraka bench --clients`.
type benchClientsOptions struct {
	config      bench.ClientsConfig
	isSetUpOnly bool
	flags       *pflag.FlagSet
}

// flagsWithoutClients have no meaning with --clients.
var flagsWithoutClients = []string{"endpoints", "keys", "paths", "directory-size", "preload", "warm-up"}

func addBenchClientsFlags(commandFlags *pflag.FlagSet) *benchClientsOptions {
	options := &benchClientsOptions{config: bench.NewClientsConfig(), flags: pflag.NewFlagSet("clients", pflag.ContinueOnError)}
	config, flags := &options.config, options.flags
	flags.IntVar(&config.ClientCount, "clients", 0,
		"number of independent Go clients, each with its own key and one allocation; it and --rate are then sums over all generators")
	flags.IntVar(&config.MountCount, "mounts", 0, "number of those clients that work through a real mount")
	flags.StringVar(&config.MountDirectory, "mount-dir", "", "`directory` for the mount points and their caches (default $TMPDIR)")
	flags.StringVar(&config.KeysPath, "keys-file", "", "`file` that keeps the clients' keys for later runs (default: revoke them)")
	flags.BoolVar(&options.isSetUpOnly, "set-up-only", false, "create this generator's allocations and --keys-file, and exit")
	flags.DurationVar(&config.StartUpTime, "start-up-time", config.StartUpTime, "period in which the clients start")
	flags.DurationVar(&config.PreloadTime, "preload-time", config.PreloadTime, "period in which the clients then save their files")
	flags.Var(&config.Phases, "phases", "the clients' load as NAME:DURATION:RATE[:FRAME_SHARE],... (default: --duration at --rate)")
	flags.DurationVar(&config.IdleTime, "idle-time", config.IdleTime, "length of a client's idle period")
	flags.Float64Var(&config.IdleShare, "idle-share", config.IdleShare, "`share` of the clients that are idle at any time")
	flags.StringSliceVar(&config.EchoAddresses, "echo-servers", nil,
		"comma-separated `addresses` of TCP echo servers, with which the clients' process measures the network's limit")
	flags.Float64Var(&config.EchoRate, "echo-rate", config.EchoRate, "echoes per second of each shape")
	commandFlags.AddFlagSet(flags)
	return options
}

// validateFlags refuses a flag that the selected mode would ignore.
func (o *benchClientsOptions) validateFlags(commandFlags *pflag.FlagSet, base *bench.Config) (err error) {
	if !commandFlags.Changed("clients") {
		o.flags.VisitAll(func(flag *pflag.Flag) {
			if flag.Changed {
				err = fmt.Errorf("--%s requires --clients", flag.Name)
			}
		})
		return errors.Join(err, base.Validate())
	}
	for _, name := range flagsWithoutClients {
		if commandFlags.Changed(name) {
			return fmt.Errorf("--%s does not apply to --clients", name)
		}
	}
	switch hasPhases := len(o.config.Phases) > 0; {
	case o.isSetUpOnly && o.config.KeysPath == "":
		return errors.New("--set-up-only requires --keys-file")
	case hasPhases && (commandFlags.Changed("rate") || commandFlags.Changed("duration")):
		return errors.New("--phases replaces --rate and --duration")
	case !o.isSetUpOnly && !hasPhases && base.Rate == 0:
		return errors.New("--clients requires --rate or --phases, because its loop is open")
	}
	return o.config.Validate(base)
}

func (o *benchClientsOptions) runClients(command *cobra.Command, base bench.Config) (err error) {
	ctx, stop := cancelOnSignal(command.Context())
	defer stop()
	if o.isSetUpOnly {
		durations, err := bench.SetUpClients(ctx, base, o.config)
		if err != nil {
			return err
		}
		return printResult(command, durations, func(output io.Writer) {
			fmt.Fprintf(output, "Created the allocations in %.1f s and the keys in %.1f s.\n", durations.AllocationSeconds, durations.KeySeconds)
		})
	}
	if o.config.MountExecutable, err = os.Executable(); err != nil {
		return err
	}
	report, err := bench.RunClients(ctx, base, o.config)
	if err != nil {
		return err
	}
	return printBenchReport(command, report)
}

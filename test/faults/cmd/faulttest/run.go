package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/test/faults/checker"
	"github.com/picoleta/ostraka/test/faults/injector"
)

func newRunCommand() *cobra.Command {
	var config injector.Config
	var partitions string
	command := &cobra.Command{Use: "run", Short: "Start a local cluster, load it, inject faults and check the record", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.StringVar(&config.Binary, "binary", "", "`path` of ostraka (default: build it from the current module)")
	flags.StringVar(&config.Directory, "dir", "",
		"new `directory` for the record, logs and data (default: a temporary one, kept only after a failure)")
	flags.IntVar(&config.PortBase, "port-base", 19000,
		fmt.Sprintf("first of %d ports, which are the machine's own only without partitions", injector.PortCount))
	flags.StringSliceVar(&config.Episodes, "episodes", injector.ListEpisodes(), "`names` of the fault sequences; each runs at least once")
	flags.DurationVar(&config.Duration, "duration", 0, "minimum time of the fault phase")
	flags.IntVar(&config.FaultCount, "faults", 0, "minimum number of faults")
	flags.IntVar(&config.OperationCount, "operations", 0, "minimum number of answered operations")
	flags.DurationVar(&config.RecoveryTimeout, "recovery-timeout", defaultRecoveryTimeout,
		"limit on each wait for a restart, repair or convergence")
	flags.StringVar(&partitions, "partitions", "auto", "on, off, or auto: on where network namespaces are available")
	flags.BoolVar(&config.Spreads, "spread", false, "store staged content in data allocations")
	flags.BoolVar(&config.UsesBulkDirectories, "bulk-dirs", false, "give every node a bulk directory")
	addLoadFlags(command, &config.Rate, &config.Seed, &config.LargePercent)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := errors.Join(validateRate(config.Rate), validateChoices("partitions", []string{partitions}, []string{"on", "off", "auto"}),
			validateChoices("episodes", config.Episodes, injector.ListEpisodes())); err != nil {
			return err
		}
		if partitions != "off" && !injector.IsRouter() {
			router, err := injector.ReexecuteAsRouter()
			if err == nil {
				return waitForChild(command.Context(), router)
			}
			if partitions == "on" || !errors.Is(err, injector.ErrNoNamespaces) {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(),
				"WARNING: no partitions are injected; they need Linux, iproute2, nsenter, and root or user namespaces: %v\n", err)
		}
		if err := injector.CheckMountSupport(); err != nil && !flags.Changed("episodes") {
			fmt.Fprintf(command.OutOrStdout(), "WARNING: no mounts are tested: %v\n", err)
			config.Episodes = slices.DeleteFunc(config.Episodes, injector.NeedsMounts)
		}
		return runFaultTest(command, config)
	}
	return command
}

func validateChoices(flag string, values, choices []string) error {
	for _, value := range values {
		if !slices.Contains(choices, value) {
			return fmt.Errorf("--%s %q is not one of %v", flag, value, choices)
		}
	}
	return nil
}

func runFaultTest(command *cobra.Command, config injector.Config) (err error) {
	isTemporary := config.Directory == ""
	if isTemporary {
		config.Directory, err = os.MkdirTemp("", "faulttest-")
	} else {
		err = os.Mkdir(config.Directory, 0o700)
	}
	if err != nil {
		return err
	}
	if config.Binary == "" {
		config.Binary = filepath.Join(config.Directory, "ostraka")
		if output, err := exec.Command("go", "build", "-o", config.Binary,
			"github.com/picoleta/ostraka/cmd/ostraka").CombinedOutput(); err != nil {
			return fmt.Errorf("build ostraka: %w\n%s", err, output)
		}
	}
	config.Progress = command.OutOrStdout()
	fmt.Fprintf(config.Progress, "seed %d, directory %s\n", config.Seed, config.Directory)
	if err := injector.Run(command.Context(), config); err != nil {
		return err
	}
	if err := checkRecord(command, config.GetRecordDirectory(), checker.Options{}); err != nil {
		return fmt.Errorf("%w; the record and the logs are in %s", err, config.Directory)
	}
	if isTemporary {
		return os.RemoveAll(config.Directory)
	}
	return nil
}

const defaultRecoveryTimeout = 5 * time.Minute

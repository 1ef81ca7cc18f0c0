package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/picoleta/ostraka/internal/base/gctuner"
	"github.com/picoleta/ostraka/internal/tools/bench"
)

func newBenchCommand() *cobra.Command {
	config := bench.NewConfig()
	var profilerAddress string
	var clients *benchClientsOptions
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load through the Go client or S3, and check every answer",
		Long: `Generate load through the Go client, or through any S3 server if --endpoints is set, and check every answer.
The default workload is the studio mix. The exit code is 1 if any answer was wrong.`,
		Example: "  ostraka bench --duration 60s --allocations 1000\n  ostraka bench --endpoints " +
			"http://127.0.0.1:9000 --access-key KEY --secret-key SECRET --rate 5000\n  ostraka bench --clients 200 --rate 500",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := startProfiler(profilerAddress, slog.Default()); err != nil {
				return err
			}
			gctuner.Start(maxHeapHeadroom)
			return runBench(command, config, clients)
		},
	}
	addBenchTargetFlags(command.Flags(), &config)
	addBenchWorkloadFlags(command.Flags(), &config)
	addBenchScheduleFlags(command.Flags(), &config)
	clients = addBenchClientsFlags(command.Flags())
	addProfilerFlag(command.Flags(), &profilerAddress)
	command.AddCommand(&cobra.Command{
		Use: "merge FILE...", Short: "Combine the --json reports of several generators", Args: cobra.MinimumNArgs(1), RunE: mergeBenchReports,
	})
	return command
}

func addBenchTargetFlags(flags *pflag.FlagSet, config *bench.Config) {
	flags.StringSliceVar(&config.Endpoints, "endpoints", nil, "comma-separated `URLs` of S3 servers (default: use the Go client)")
	flags.StringVar(&config.AccessKey, "access-key", "", "S3 access `key` (default $AWS_ACCESS_KEY_ID)")
	flags.StringVar(&config.SecretKey, "secret-key", "", "S3 secret `key` (default $AWS_SECRET_ACCESS_KEY)")
	flags.StringVar(&config.Region, "region", config.Region, "S3 `region`")
	flags.BoolVar(&config.UnsignedPayload, "unsigned-payload", false, "omit the SHA-256 of uploads, as S3 clients do over HTTPS")
	flags.BoolVar(&config.SkipsCreation, "no-create", false, "assume that the allocations exist")
	flags.DurationVar(&config.Retention, "retention", 0, "retention to set on the allocations, so that collection runs (default: unchanged)")
	flags.IntVar(
		&config.KeyCount, "keys", 0, "number of access keys to create for the run; without --endpoints, each is an independent client",
	)
}

func addBenchWorkloadFlags(flags *pflag.FlagSet, config *bench.Config) {
	flags.Var(&config.Mix, "mix", "relative weight of each operation")
	flags.Var((*byteSize)(&config.MinSize), "min-size", "smallest file")
	flags.Var((*byteSize)(&config.MedianSize), "median-size", "median file")
	flags.Var((*byteSize)(&config.MaxSize), "max-size", "largest file")
	flags.StringVar(&config.AllocationPrefix, "allocation-prefix", config.AllocationPrefix,
		"`prefix` of the allocations' names; missing ones are created")
	flags.IntVar(&config.AllocationCount, "allocations", config.AllocationCount, "number of allocations")
	flags.IntVar(&config.PathCount, "paths", config.PathCount, "number of paths in each allocation")
	flags.IntVar(&config.DirectorySize, "directory-size", config.DirectorySize, "number of paths that one listing covers")
	flags.IntVar(&config.PreloadCount, "preload", config.PreloadCount,
		"number of paths of each allocation to write before the load; negative for all")
	flags.Float64Var(&config.ZipfExponent, "zipf", config.ZipfExponent,
		"`exponent` that skews the choice of allocation and path; 0 is uniform")
	flags.Uint64Var(&config.Seed, "seed", 0, "seed of the sequence of operations (default: random)")
}

func addBenchScheduleFlags(flags *pflag.FlagSet, config *bench.Config) {
	flags.Float64Var(&config.Rate, "rate", 0, "operations per second in an open loop (default: closed loop)")
	flags.IntVar(&config.Concurrency, "concurrency", config.Concurrency, "limit on the operations in flight")
	flags.DurationVar(&config.WarmUp, "warm-up", config.WarmUp, "load before the measurement")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "length of the measurement")
	flags.DurationVar(&config.Window, "window", config.Window, "length of each reported interval")
	flags.DurationVar(&config.Timeout, "timeout", config.Timeout, "limit on one operation with its retries")
	flags.StringVar(&config.RunID, "run-id", "", "first component of every path, common to all generators (default: random)")
	flags.IntVar(&config.GeneratorCount, "generators", config.GeneratorCount, "number of generators that share the allocations")
	flags.IntVar(&config.GeneratorIndex, "generator-index", 0, "index of this generator, from 0")
	flags.TimeVar(&config.StartTime, "start-time", time.Time{}, []string{time.RFC3339Nano},
		"RFC 3339 time at which all generators begin the warm-up")
}

func runBench(command *cobra.Command, config bench.Config, clients *benchClientsOptions) error {
	config.AccessKey = cmp.Or(config.AccessKey, os.Getenv("AWS_ACCESS_KEY_ID"))
	config.SecretKey = cmp.Or(config.SecretKey, os.Getenv("AWS_SECRET_ACCESS_KEY"))
	if clients.isSetUpOnly {
		// A set-up does not depend on them.
		config.RunID, config.StartTime = "set-up", time.Now()
	}
	err := clients.validateFlags(command.Flags(), &config)
	if err != nil {
		return usageError{err}
	}
	if config.NeedsClient() {
		if config.ClientConfigPath, err = findConfigPath(command); err != nil {
			return err
		}
	}
	if clients.config.ClientCount > 0 {
		return clients.runClients(command, config)
	}
	ctx, stop := cancelOnSignal(command.Context())
	defer stop()
	report, err := bench.Run(ctx, config)
	if report == nil {
		return err
	}
	return errors.Join(err, printBenchReport(command, report))
}

func mergeBenchReports(command *cobra.Command, paths []string) error {
	var reports []*bench.Report
	var clientsReport bench.ClientsReport
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		report, added := new(bench.Report), new(bench.ClientsReport)
		if err = json.Unmarshal(content, report); err == nil && bench.IsClientsReport(report.Format) {
			err = json.Unmarshal(content, added)
		}
		if err != nil {
			return fmt.Errorf("%s is not a report of 'ostraka bench --json': %w", path, err)
		}
		if added.Format == 0 {
			reports = append(reports, report)
		} else if err := clientsReport.Merge(added); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	if len(reports) == 0 {
		return printBenchReport(command, &clientsReport)
	}
	if len(reports) < len(paths) {
		return errors.New("reports with and without --clients cannot be merged")
	}
	merged, err := bench.MergeReports(reports)
	if err != nil {
		return err
	}
	return printBenchReport(command, merged)
}

type benchReport interface {
	WriteText(output io.Writer) error
	CheckAnswers() error
}

func printBenchReport(command *cobra.Command, report benchReport) error {
	var writeErr error
	err := printResult(command, report, func(output io.Writer) { writeErr = report.WriteText(output) })
	return errors.Join(report.CheckAnswers(), err, writeErr)
}

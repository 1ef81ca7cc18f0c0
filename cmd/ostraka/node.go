package main

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/base/resource"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/node/scrub"
	nodeserver "github.com/picoleta/ostraka/internal/node/server"
)

func newNodeCommand() *cobra.Command {
	var config nodeserver.Config
	command := &cobra.Command{Use: "node", Short: "Run a storage node"}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "`name` of the node, unique in the cluster")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for the node's data")
	flags.StringVar(&config.BulkDirectory, "bulk-dir", "", "existing `directory` for large fragments, on a second device")
	flags.StringVar(&config.ListenAddress, "listen", "", "`address` to bind, as HOST:PORT")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "`address` that clients and peers dial (default: --listen)")
	flags.StringVar(&config.FailureDomain, "failure-domain", "", "`name` of what fails together with this node (default: the host name)")
	addSpaceFlags(flags, &config)
	flags.Var((*byteSize)(&config.MemoryBytes), "memory",
		"`size` of the node's memory, of which its index may cache 1/16 (default: the cgroup's limit, or the machine's memory)")
	flags.Var((*repairShare)(&config.Repair.FixedShare),
		"repair-throttle", "limit on background repair: adaptive, off, or a fixed share of one core, such as 0.25")
	flags.DurationVar(&config.Repair.ScrubInterval, "scrub-interval", scrub.DefaultInterval,
		"time between the starts of two background scrubs")
	requireFlags(command, "name", "data-dir", "listen")
	addJoinFlags(command, &config.Controllers, &config.JoinToken)
	return finishServerCommand(command, func(ctx context.Context, logger *slog.Logger, monitor *monitoring.Monitor) error {
		if t := config.Collection; min(cmp.Or(t.MinRetention, time.Second), t.Staging, t.Upload, cmp.Or(t.LostFile, time.Second)) < time.Second {
			return newUsageError("--min-retention, --staging-timeout, --upload-timeout and --lost-file-timeout must each be at least 1s")
		}
		if config.Repair.ScrubInterval <= 0 {
			return newUsageError("--scrub-interval is %v, expected a positive duration", config.Repair.ScrubInterval)
		}
		config.Logger, config.Monitor, config.MemoryBytes = logger, monitor, cmp.Or(config.MemoryBytes, resource.GetMemorySize())
		return nodeserver.Run(ctx, config)
	})
}

func addSpaceFlags(flags *pflag.FlagSet, config *nodeserver.Config) {
	timeouts := &config.Collection
	flags.Var((*byteSize)(&config.CapacityBytes), "capacity", "limit on the `size` of the node's data (default: the filesystem's size)")
	flags.DurationVar(&timeouts.MinRetention, "min-retention", 0,
		"`duration` to which low disk space may shorten an allocation's retention (default: it is never shortened)")
	flags.DurationVar(&timeouts.Staging, "staging-timeout", gc.DefaultStagingTimeout,
		"`duration` after which the data of a client that ended in mid-upload is freed")
	flags.DurationVar(&timeouts.Upload, "upload-timeout", gc.DefaultUploadTimeout,
		"`duration` without a new part after which a multipart upload may be aborted")
	flags.DurationVar(&timeouts.LostFile, "lost-file-timeout", 0,
		"`duration` for which a file that cannot be rebuilt keeps its earlier versions (default: until it is restored or deleted)")
}

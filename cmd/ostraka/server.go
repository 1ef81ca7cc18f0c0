package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/internal/base/gctuner"
	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
)

// maxHeapHeadroom is the most garbage that a busy process with a small live heap accumulates between collections.
const maxHeapHeadroom = 256 << 20

// finishServerCommand makes command run serve until a signal arrives. It adds
// the flags that all servers share, and binds every flag to the environment.
func finishServerCommand(command *cobra.Command, serve func(context.Context, *slog.Logger, *monitoring.Monitor) error) *cobra.Command {
	var logLevel slog.Level
	var logFormat, metricsAddress, profilerAddress string
	command.Flags().TextVar(&logLevel, "log-level", slog.LevelInfo, "`level` of the log on standard error: debug, info, warn or error")
	command.Flags().StringVar(&logFormat, "log-format", "text", "`format` of the log: text or json")
	command.Flags().StringVar(&metricsAddress, "metrics-listen", "",
		"`address` on which to serve /metrics, /livez and /readyz, without authentication")
	addProfilerFlag(command.Flags(), &profilerAddress)
	command.Flags().VisitAll(bindEnvironment)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		logger, err := newLogger(command.ErrOrStderr(), logFormat, logLevel)
		if err != nil {
			return err
		}
		slog.SetDefault(logger)
		gctuner.Start(maxHeapHeadroom)
		// Tools send SIGHUP to make a server reload, and a supervisor does not restart a process that it ends.
		signal.Ignore(syscall.SIGHUP)
		ctx, stop := cancelOnSignal(command.Context())
		defer stop()
		if err := startProfiler(profilerAddress, logger); err != nil {
			return err
		}
		monitor := new(monitoring.Monitor)
		if err := startMonitor(metricsAddress, command.Name(), monitor, logger); err != nil {
			return err
		}
		defer context.AfterFunc(ctx, monitor.MarkStopping)()
		if err := serve(ctx, logger, monitor); err != nil {
			if logFormat == "json" {
				logger.Error("process failed", "error", err)
				return loggedError{err}
			}
			return err
		}
		logger.Info("process stopped")
		return nil
	}
	return command
}

// addJoinFlags adds the flags with which a node or a gateway finds its cluster and authenticates to it.
func addJoinFlags(command *cobra.Command, controllers *[]string, joinToken *string) {
	var tokenFile string
	flags := command.Flags()
	flags.StringSliceVar(controllers, "controllers", nil, "comma-separated `addresses` of the controllers")
	flags.StringVar(&tokenFile, "join-token-file", "", "`file` with this role's join token, which 'ostraka cluster init' wrote")
	flags.StringVar(joinToken, "join-token", "", "the join `token` itself; other users can see a command line, so prefer the variable")
	requireFlags(command, "controllers")
	command.MarkFlagsOneRequired("join-token-file", "join-token")
	command.PreRunE = func(*cobra.Command, []string) error {
		if tokenFile == "" {
			return nil
		}
		content, err := os.ReadFile(tokenFile)
		*joinToken = strings.TrimSpace(string(content))
		return err
	}
}

package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/mount"
	"github.com/picoleta/ostraka/internal/mount/job"
)

// commandError gives the program the exit code of a job's command.
type commandError struct {
	error
	exitCode int
}

func newRunCommand() *cobra.Command {
	// The arguments and defaults are those of a mount.
	config, pin := mount.Config{CacheBytes: mount.DefaultCacheBytes}, new(pinFlags)
	command := &cobra.Command{
		Use:   "run ALLOCATION[/PREFIX] DIRECTORY -- COMMAND [ARGUMENT...]",
		Short: "Run a command on one version, and publish all of its changes or none (Linux)",
		Long: `Run a command as a transaction. In DIRECTORY, it sees one version of the allocation and its own changes.

If it exits with 0, all its changes become one version. Otherwise nothing is published, and its exit code
is returned. If another writer has changed a path that it wrote or deleted, the exit code is 3, and the
output is kept in the cache directory. That directory needs space for all the files that the command changes.
One job changes at most 100,000 files, of which 33,000 may be new files in directories that others have created.`,
		ValidArgsFunction: completeArguments(completeRemote, completeLocal),
		Args: func(command *cobra.Command, arguments []string) (err error) {
			dashIndex := command.ArgsLenAtDash()
			if dashIndex < 0 || dashIndex == len(arguments) {
				return errors.New("expected -- and a command after the directory")
			}
			if config.Pin, err = pin.parseSelector(command); err != nil {
				return err
			}
			return parseMountArguments(&config, false, arguments[:dashIndex])
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			return runJob(command, &config, arguments[command.ArgsLenAtDash():])
		},
	}
	pin.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&config.CacheDirectory, cacheDirectoryFlag, "",
		"`directory` on a local disk for the job's output and for cached content (default ~/.cache/ostraka/mount)")
	flags.Var((*byteSize)(&config.CacheBytes), "cache-size", "limit on the cached content in that directory; 0 caches only in memory")
	flags.DurationVar(&config.Timeout, "timeout", mount.DefaultTimeout, "`time` for which a read or the publication waits for a quorum")
	return command
}

func runJob(command *cobra.Command, mounted *mount.Config, commandLine []string) error {
	var progress *progressBar
	config := job.Config{
		Allocation: mounted.Allocation, Prefix: mounted.Prefix, Directory: mounted.Directory, Command: commandLine,
		CacheDirectory: mounted.CacheDirectory, CacheBytes: mounted.CacheBytes, Timeout: mounted.Timeout,
		Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn})),
		StartProgress: func() job.Progress {
			if progress == nil {
				progress = startProgress(command)
			}
			return progress
		},
	}
	if mounted.Pin != nil {
		config.Pin = *mounted.Pin
	}
	return useClient(command, func(connection *client.Client) error {
		defer deferSignals(command)()
		result, err := job.Run(command.Context(), connection, config)
		if progress != nil {
			progress.stop()
		}
		// An end by a signal tells a scheduler that the output was discarded.
		if result.Version != 0 || result.OutputDirectory != "" {
			keepExitCode()
		}
		if result.HasRun {
			printJobResult(command, &result, err)
		}
		if result.ExitCode == 0 {
			return err
		}
		if err == nil {
			err = fmt.Errorf("the command has ended with exit code %d, so nothing was published", result.ExitCode)
		}
		return commandError{err, result.ExitCode}
	})
}

// printJobResult leaves the standard output to the job's command, unless JSON is requested.
func printJobResult(command *cobra.Command, result *job.Result, err error) {
	switch {
	case isJSONRequested(command):
		_ = printWriteResult(command, result, func(io.Writer) {}) // It returns no error.
	case result.Version != 0:
		command.PrintErrf("published version %d: %d written (%s), %d removed\n",
			result.Version, result.WrittenCount, humanize.IBytes(uint64(result.UploadedBytes)), result.RemovedCount)
	case err == nil && result.ExitCode == 0:
		command.PrintErrln("the command has changed nothing")
	}
}

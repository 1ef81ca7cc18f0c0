package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync"
)

func newPutCommand() *cobra.Command {
	var options filesync.PutOptions
	command := &cobra.Command{
		Use:   "put [-r] LOCAL REMOTE",
		Short: "Store a file, standard input (-) or a directory",
		Long: `Store a file, or standard input if LOCAL is "-". A REMOTE that is an allocation or ends with a slash gets the file's name appended.
With -r, the content of the directory LOCAL is stored under REMOTE, with its modification times, permissions, symbolic links
and empty directories. Only files that changed locally since the last get -r or put -r are sent. A file that also changed in the
allocation is named and left as it is, and the exit code is 3.`,
		ValidArgsFunction: completeArguments(completeLocal, completeRemote),
		Example:           "  ostraka put scene.blend film/shots/\n  ostraka put -r renders film/renders",
		Args:              cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("if-version") && options.Condition.IfVersion == 0 {
				return newUsageError("--if-version 0 matches no file; use --if-absent")
			}
			if err := requireRecursive(command, options.IsRecursive, append(transferFlags, "atomic")...); err != nil {
				return err
			}
			if options.Delete && options.Force {
				if err := checkPathPresent(arguments[1]); err != nil {
					return err
				}
			}
			local := arguments[0]
			if info, err := os.Lstat(local); local != standardStream && err == nil && info.IsDir() && !options.IsRecursive {
				return newUsageError("%s is a directory; use -r", local)
			}
			options.StartedAt = time.Now()
			return useRemote(command, arguments[1], func(allocation *client.Allocation, path string) error {
				return runPut(command, allocation, local, path, options)
			})
		},
	}
	flags := command.Flags()
	flags.BoolVarP(&options.IsRecursive, "recursive", "r", false, "store the files under a directory")
	flags.BoolVar(&options.IsAtomic, "atomic", false, "with -r, publish all changes as one version, or none")
	addTransferFlags(command, &options.Options,
		"also replace the files that changed in the allocation", "also delete the stored files that are gone locally")
	flags.Var((*versionValue)(&options.Condition.IfVersion), "if-version", "write only if the file is at version `N`, as stat shows it")
	flags.BoolVar(&options.Condition.IfAbsent, "if-absent", false, "write only if the file does not exist")
	command.MarkFlagsMutuallyExclusive("if-version", "if-absent")
	command.MarkFlagsMutuallyExclusive("if-version", "recursive")
	command.MarkFlagsMutuallyExclusive("if-absent", "delete")
	command.MarkFlagsMutuallyExclusive("if-absent", forceFlag)
	return command
}

func runPut(command *cobra.Command, allocation *client.Allocation, local, path string, options filesync.PutOptions) error {
	progress, stopHandlers := startProgress(command), func() {}
	defer func() { stopHandlers() }()
	if options.Progress = progress; local == standardStream {
		options.Input = command.InOrStdin()
	}
	options.BeginTree = func() context.Context {
		stopHandlers = deferSignals(command)
		return command.Context()
	}
	options.BeginFile = func(content io.Reader, isStream bool) func() {
		limitStreamMemory()
		enlargePipe(content)
		if !isStream {
			return func() {} // No signal can truncate a file, so BeginTree has deferred them.
		}
		finishTracking := trackSignals()
		return func() {
			time.Sleep(producerSignalDelay) // A supervisor signals the processes of a pipeline one by one.
			if finishTracking() {
				<-command.Context().Done() // The input may be truncated, and only a canceled context prevents its commit.
			}
		}
	}
	result, err := filesync.Put(command.Context(), allocation, local, path, options)
	progress.stop()
	if result.Summary != nil {
		return printSummary(command, "stored", result.Summary, err)
	}
	if err != nil {
		return err
	}
	return printWriteResult(command, result.File, func(output io.Writer) {
		fmt.Fprintf(output, "stored %s: %d bytes, version %d\n", formatRemote(allocation, result.Path), result.File.Size, result.File.Version)
	})
}

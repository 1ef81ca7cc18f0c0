package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync"
	"github.com/picoleta/ostraka/internal/filesync/apply"
)

// The exit codes. Scripts depend on their values.
const (
	exitSuccess = iota
	exitFailure
	exitUsage
	exitConflict
	exitUnavailable
	exitOutcomeUnknown
	exitNotFound
)

// usageError marks a mistake in the command line.
type usageError struct{ error }

// loggedError marks an error that is already in a JSON log, which a line of text would make unparsable.
type loggedError struct{ error }

func (e loggedError) Unwrap() error { return e.error }

// unreachableClusterError marks a failure to reach the controllers, which 'ostraka status' would only repeat.
type unreachableClusterError struct{ error }

func (e unreachableClusterError) Unwrap() error { return e.error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// errorClasses is searched in order. An unknown outcome comes first, because
// every other code tells a script that the write was not applied.
var errorClasses = []struct {
	target   error
	exitCode int
	advice   string
}{
	{
		client.ErrOutcomeUnknown, exitOutcomeUnknown,
		"The write may have been applied. Check with 'ostraka stat' or 'ostraka log' before you repeat it.",
	},
	{client.ErrConditionFailed, exitConflict, "The write was not applied. 'ostraka stat' shows the file's current version."},
	{client.ErrConcurrentWrite, exitConflict, "The write was not applied. Read the file again, then repeat the write."},
	{client.ErrAllocationNotEmpty, exitConflict, "Use --force to delete the allocation with its files, snapshots and history."},
	{apply.ErrConflict, exitConflict, "Both sides of each named file are as they were. A put or get of one file, without -r, " +
		"resolves its conflict. With --force, put -r replaces all stored files that differ, and get -r all local ones. " +
		"Both also take one file or link."},
	{client.ErrConflict, exitConflict, ""},
	{client.ErrUnavailable, exitUnavailable, "The request was not applied. 'ostraka status' shows which processes are down."},
	{
		client.ErrAllocationNotFound, exitNotFound,
		"'ostraka allocation list' shows the allocations, and 'ostraka allocation create NAME' creates one.",
	},
	{
		client.ErrVersionPruned, exitNotFound,
		"'ostraka stat ALLOCATION' shows the oldest version. An admin keeps more with 'ostraka allocation set NAME --retention DURATION'.",
	},
	{client.ErrNotFound, exitNotFound, ""},
	{client.ErrReadOnly, exitFailure, "An admin permits changes with 'ostraka allocation set NAME --read-only=false'."},
	{client.ErrSnapshotLocked, exitFailure, "'ostraka snapshot list' shows when each lock ends."},
	{client.ErrPermission, exitFailure, "Check the access key in the configuration file. An admin sees its grants with 'ostraka key list'."},
	{client.ErrQuotaExceeded, exitFailure, "Delete files, or have an admin raise --quota or --total-quota with 'ostraka allocation set'."},
	{client.ErrNoSpace, exitFailure, "Delete files, or add nodes."},
	{client.ErrTooManyFiles, exitFailure, "Nothing was changed. Repeat the command for each subdirectory, or mv or restore with --no-atomic."},
	{client.ErrSizeMismatch, exitFailure, "The file changed during the upload, and was not stored."},
	{syscall.ENOSPC, exitFailure, "Free space on the local disk. A working copy keeps replaced files in .ostraka/trash."},
	{client.ErrInvalid, exitUsage, ""},
	{context.Canceled, exitFailure, "The command was interrupted."},
}

// classifyError returns the exit code for err, and what the user can do next.
func classifyError(command *cobra.Command, err error) (exitCode int, advice string) {
	if failed, isFound := errors.AsType[commandError](err); isFound {
		return failed.exitCode, ""
	}
	if errors.As(err, new(usageError)) || errors.As(err, new(filesync.UsageError)) {
		advice = fmt.Sprintf("Run '%s --help' for usage.", command.CommandPath())
		if !command.HasSubCommands() {
			advice = fmt.Sprintf("Usage: %s\nRun '%s --help' for details.", command.UseLine(), command.CommandPath())
		}
		return exitUsage, advice
	}
	if errors.As(err, new(unreachableClusterError)) {
		return exitUnavailable, "The request was not applied. Check that the controllers are running, " +
			"and that the configuration file belongs to their cluster. 'ostraka dev up' resumes a local cluster."
	}
	for _, class := range errorClasses {
		if errors.Is(err, class.target) {
			return class.exitCode, class.advice
		}
	}
	return exitFailure, ""
}

// reportError prints err to standard error and returns its exit code.
func reportError(command *cobra.Command, err error) int {
	exitCode, advice := classifyError(command, err)
	if errors.As(err, new(loggedError)) {
		return exitCode
	}
	command.PrintErrln("ostraka: " + escapeError(err))
	if advice != "" {
		command.PrintErrln(advice)
	}
	return exitCode
}

package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync"
	"github.com/picoleta/ostraka/internal/filesync/apply"
)

// streamMemoryLimit exceeds the buffers of one stream, which are bounded also when 3 nodes lag.
const streamMemoryLimit = 160 << 20

// limitStreamMemory keeps the garbage collector from doubling those buffers. It is for a command that moves one file.
func limitStreamMemory() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(streamMemoryLimit)
	}
}

// addTransferFlags adds the flags that put -r and get -r have in common.
func addTransferFlags(command *cobra.Command, options *filesync.Options, forceUsage, deleteUsage string) {
	flags := command.Flags()
	flags.BoolVar(&options.Force, forceFlag, false, "with -r, "+forceUsage)
	flags.BoolVar(&options.Delete, "delete", false, "with -r, "+deleteUsage)
	flags.BoolVar(&options.Checksum, "checksum", false, "with -r, also read the files whose size and times are unchanged")
	flags.BoolVar(&options.IsDryRun, dryRunFlag, false, "with -r, list the changes and make none")
	flags.BoolVar(&options.OmitsRecord, "no-record", false, "with -r, create no .ostraka, so that LOCAL does not become a working copy")
}

var transferFlags = []string{forceFlag, "delete", "checksum", dryRunFlag, "no-record"}

// printSummary prints the result of a recursive command, or returns err with the progress so far.
func printSummary(command *cobra.Command, verb string, summary *apply.Summary, err error) error {
	if summary.IsDryRun {
		verb = "would have " + verb
	}
	applied := fmt.Sprintf("%s %d files", verb, summary.FileCount)
	if summary.DeletedCount > 0 {
		applied += fmt.Sprintf(" and deleted %d", summary.DeletedCount)
	}
	switch {
	case err != nil && summary.FileCount+summary.DeletedCount == 0:
		return err
	case err != nil:
		return fmt.Errorf("%s, then stopped: %w", applied, err)
	case summary.UnavailableCount > 0:
		err = fmt.Errorf("%s, but the content of %d is %w", applied, summary.UnavailableCount, client.ErrUnavailable)
	case summary.ConflictCount > 0:
		err = fmt.Errorf("%s, but left %d: %w", applied, summary.ConflictCount, apply.ErrConflict)
	case summary.SkippedCount > 0:
		err = fmt.Errorf("%s, but skipped %d entries", applied, summary.SkippedCount)
	}
	if err != nil && !summary.IsDryRun {
		return err
	}
	printValue := printWriteResult
	if summary.IsDryRun {
		printValue = printResult
	}
	return errors.Join(err, printValue(command, summary, func(output io.Writer) { writeSummary(output, verb, summary) }))
}

func writeSummary(output io.Writer, verb string, s *apply.Summary) {
	writePlannedChanges(output, s.Changes)
	fmt.Fprintf(output, "%s %d files (%s) and %d directories", verb, s.FileCount, humanize.IBytes(uint64(s.ByteCount)), s.DirectoryCount)
	if s.DeletedCount > 0 {
		fmt.Fprintf(output, ", %d files deleted", s.DeletedCount)
	}
	if s.UnchangedCount > 0 {
		fmt.Fprintf(output, ", %d files unchanged", s.UnchangedCount)
	}
	if s.KeptCount > 0 {
		fmt.Fprintf(output, ", %d files changed only at the destination", s.KeptCount)
	}
	if s.Version > 0 {
		fmt.Fprintf(output, ", version %d", s.Version)
	}
	fmt.Fprintln(output)
}

func writePlannedChanges(output io.Writer, changes []apply.Change) {
	for _, change := range changes {
		fmt.Fprintf(output, "would %s %s\n", change.Action, escapeText(change.Path))
	}
}

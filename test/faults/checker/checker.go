// Package checker checks a record against the promises P1 to P7.
//
// It follows the promises and the documented API, and imports no code of the
// system. One pass in the order of time checks versions and availability, and
// distributes the operations to shard files by directory. A second pass checks
// each directory's history, so memory depends only on the size of a shard.
package checker

import (
	"cmp"
	"errors"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/test/faults/record"
)

// DefaultSearchTimeout is the default of Options.SearchTimeout.
const DefaultSearchTimeout = time.Minute

// Options configures Check.
type Options struct {
	// SearchTimeout bounds the fallback search of one directory on which Porcupine has no verdict. Exceeding it is a violation.
	SearchTimeout time.Duration
	// SkipFinal accepts a record without the final inspections and reads.
	SkipFinal bool
}

// Check checks the record in directory. It writes the history of a directory with a violation to a file there.
func Check(directory string, options Options) (*Report, error) {
	options.SearchTimeout = cmp.Or(options.SearchTimeout, DefaultSearchTimeout)
	shards, err := createShards(directory)
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(shards.directory) //nolint:errcheck // The files are temporary.
	timeline, hasTimeline, err := record.ReadTimeline(directory)
	if err != nil {
		return nil, errors.Join(err, shards.closeFiles())
	}
	report := newReport(directory)
	report.addTimeline(&timeline, hasTimeline)
	var faults *faultIndex
	if hasTimeline {
		faults = newFaultIndex(&timeline)
	}
	if err := errors.Join(scanRecord(directory, options, faults, shards, report), shards.closeFiles()); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range shards.files {
		group.Go(func() error {
			histories, err := shards.readHistories(index)
			for _, operations := range histories {
				err = errors.Join(err, checkDirectory(operations, options, faults, report))
			}
			return err
		})
	}
	if report.AnswerCount == 0 {
		report.addViolation(RuleIncomplete, nil, "the record has no operation that the cluster answered")
	}
	err = group.Wait()
	report.checkUnreadPaths()
	report.checkCoverage(timeline.ExpectedCounts)
	return report, err
}

// scanRecord is the first pass. Without faults, it skips the rules on availability and on the status.
func scanRecord(directory string, options Options, faults *faultIndex, shards *shardSet, report *Report) error {
	availability, statuses := &availabilityChecker{faults, report}, newStatusChecker(faults, report)
	allocations, catalog := newAllocationChecker(report), newCatalogChecker(report)
	mounts := newMountChecker(report)
	err := record.Scan(directory, record.Visitor{
		OnInvoke: allocations.noteInvocation,
		OnReturn: func(operation *record.Operation) {
			report.countOperation(operation)
			checkResponse(operation, report)
			allocations.checkVersion(operation)
			catalog.checkOperation(operation)
			if faults != nil {
				availability.checkOperation(operation)
				statuses.checkOperation(operation)
			}
			shards.addOperation(operation)
		},
		OnInspection: allocations.noteInspection,
		OnMount:      mounts.noteOperation,
	})
	if faults != nil {
		availability.checkFailedActions()
	}
	statuses.checkUnavailability()
	if !options.SkipFinal {
		allocations.checkConvergence(catalog.mustExist)
		statuses.checkRecovery()
		mounts.checkFiles()
	}
	return err
}

// checkResponse checks the rules that need no other operation.
func checkResponse(operation *record.Operation, report *Report) {
	if operation.Response.Corruption != "" {
		report.addViolation(RuleMixedBytes, operation, "%s", operation.Response.Corruption)
	}
	if operation.Response.Outcome == record.OutcomeUnexpected {
		report.addViolation(RuleUnexpectedError, operation, "no fault justifies this error")
	}
}

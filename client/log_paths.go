package client

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// recentChangeCount is the number of an allocation's newest changes that LogPaths reads in full.
const recentChangeCount = 10_000

// LogPathsOptions are the optional parameters of LogPaths.
type LogPathsOptions struct {
	// Full reads the whole history, which also finds old rollbacks, refused writes and parts of uploads. It is off by default,
	// because that takes seconds for each million saves. Set it to investigate an old conflict: journal/file-sums.md.
	Full bool
}

// LogPaths is Log for the changes that may affect paths, and the rollbacks, which name none. A path that ends with a slash is a directory.
// Before the allocation's newest 10,000 changes, it reads only the versions that changed a file at one of paths.
func (a *Allocation) LogPaths(ctx context.Context, paths []string, options LogPathsOptions) iter.Seq2[LogRecord, error] {
	return func(yield func(LogRecord, error) bool) {
		yieldFiltered := func(record LogRecord, err error) bool {
			return (err == nil && !record.filterChanges(paths)) || yield(record, err)
		}
		changeCount := 0
		for record, err := range a.Log(ctx) {
			for index := range record.Operations {
				changeCount += len(record.Operations[index].Changes)
			}
			if !yieldFiltered(record, err) {
				return
			}
			if changeCount >= recentChangeCount && !options.Full && a.hasScanQueries() {
				if err := a.readPathRecords(ctx, paths, record.Version, yieldFiltered); err != nil {
					yield(LogRecord{}, a.wrapError("read the log of", "", err))
				}
				return
			}
		}
	}
}

// readPathRecords yields the versions below endVersion that changed a file at one of paths, newest first.
func (a *Allocation) readPathRecords(ctx context.Context, paths []string, endVersion uint64, yield func(LogRecord, error) bool) error {
	versions, err := a.findPathVersions(ctx, paths)
	if err != nil {
		return err
	}
	names := authorNames{control: a.getEngine().GetControl(), names: map[string]string{}}
	for end, _ := slices.BinarySearch(versions, endVersion); end > 0; {
		// One query reads a run of consecutive versions.
		newest, count := versions[end-1], 1
		for count < min(end, logPageSize) && versions[end-1-count] == newest-uint64(count) {
			count++
		}
		query := history.Query{Kind: history.QueryLog, Descending: true, AtVersion: true, Version: newest, Limit: uint32(count)}
		answer, err := a.beginCall().RunQuery(ctx, query)
		if err != nil || len(answer.Log) == 0 {
			return err
		}
		for index := range answer.Log {
			if !yield(names.makeRecord(ctx, &answer.Log[index]), nil) {
				return nil
			}
		}
		end -= len(answer.Log)
	}
	return nil
}

// findPathVersions returns them in ascending order.
func (a *Allocation) findPathVersions(ctx context.Context, paths []string) (versions []uint64, _ error) {
	for _, path := range paths {
		if len(path) > MaxPathLength {
			continue
		}
		for scan, err := range a.scanPages(ctx, history.Query{Kind: history.QueryPathVersions, Path: path}) {
			if err != nil {
				return nil, err
			}
			versions = append(versions, scan.Versions...)
		}
	}
	slices.Sort(versions)
	return slices.Compact(versions), nil
}

// filterChanges keeps the changes that may affect paths, and reports whether the record has one, or is a rollback.
func (r *LogRecord) filterChanges(paths []string) bool {
	for index := range r.Operations {
		changes := &r.Operations[index].Changes
		*changes = slices.DeleteFunc(*changes, func(change LogChange) bool { return !slices.ContainsFunc(paths, change.affectsPath) })
	}
	r.Operations = slices.DeleteFunc(r.Operations, func(operation LogOperation) bool { return len(operation.Changes) == 0 })
	return len(r.Operations)+len(r.RolledBack) > 0
}

func (c *LogChange) affectsPath(path string) bool {
	if c.Kind == history.ChangeSetLock.String() {
		return false // The renewals of a lock would outnumber the saves.
	}
	matchesPath := func(changed string) bool {
		return changed == path || (strings.HasSuffix(path, "/") && strings.HasPrefix(changed, path)) ||
			(strings.HasSuffix(c.Kind, "-prefix") && strings.HasPrefix(path, changed))
	}
	return matchesPath(c.Path) || (strings.HasPrefix(c.Kind, "rename") && matchesPath(c.Source))
}

package client

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// The pause between two reads of a watch doubles while there is no new version.
	minWatchInterval = 10 * time.Millisecond
	maxWatchInterval = 250 * time.Millisecond
	// watchTimeout is how long a watch waits for a quorum: in effect, until its context ends.
	watchTimeout = 100 * 365 * 24 * time.Hour
)

// Event is one committed change of a file or of a prefix.
type Event struct {
	Version uint64    `json:"version"`
	Time    time.Time `json:"time"`
	// Author is an access key's ID, or the name of a cluster process.
	Author string `json:"author"`
	// Kind is that of the LogChange. If it ends with "-prefix", Path and Source are prefixes.
	Kind string `json:"kind"`
	Path string `json:"path"`
	// Source is set for a rename or a copy.
	Source string `json:"source,omitempty"`
	// IsLastOfVersion marks the event after which Version is safe to resume from. One version can have many events.
	IsLastOfVersion bool `json:"last_of_version"`
}

// Watch iterates over the changes after sinceVersion that may affect a path with prefix: each committed one once, in order.
// It waits for further changes, also through an outage, and ends only after an error. That is ErrVersionPruned
// once a version that it needs is older than the retention. GetVersion returns the sinceVersion that omits all earlier changes.
func (a *Allocation) Watch(ctx context.Context, prefix string, sinceVersion uint64) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		w := watcher{handle: a.getHandle(), version: sinceVersion}
		err := w.resolveAllocation(ctx)
		for err == nil {
			var entries []history.LogEntry
			entries, err = w.waitForBatches(ctx, prefix)
			for index := range entries {
				for _, event := range listEvents(&entries[index], prefix) {
					if !yield(event, nil) {
						return
					}
				}
			}
		}
		yield(Event{}, a.wrapError("watch", prefix, err))
	}
}

// watcher follows the log of one allocation. It keeps the ID, because a later allocation with the same name has other versions.
type watcher struct {
	handle     *engine.Handle
	allocation cluster.AllocationID
	// version is the last one that was read.
	version  uint64
	interval time.Duration
}

func (w *watcher) resolveAllocation(ctx context.Context) error {
	options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}}
	return engine.RepeatWhileUnavailable(ctx, watchTimeout, func() error {
		result, err := w.handle.BeginCall().Read(ctx, AccessRead, options)
		if w.allocation = result.GetAllocation(); err == nil && w.version > result.Answer.Version {
			return engine.MakeInvalidError("version %d does not exist yet; the latest is %d", w.version, result.Answer.Version)
		}
		return err
	})
}

// waitForBatches returns the next committed batches, with at least their changes of prefix.
func (w *watcher) waitForBatches(ctx context.Context, prefix string) ([]history.LogEntry, error) {
	query := history.Query{
		Kind: history.QueryLog, AtVersion: true, Version: w.version + 1, Limit: logPageSize, Path: prefix, WithoutAttributes: true,
	}
	for wait.Sleep(ctx, w.interval) {
		result, err := w.handle.ReadWithRetries(ctx, w.allocation, coordinator.ReadOptions{Query: query}, watchTimeout)
		if err != nil {
			return nil, err
		}
		entries := result.Answer.Log
		if len(entries) == 0 {
			w.interval = min(max(2*w.interval, minWatchInterval), maxWatchInterval)
			continue
		}
		if firstVersion := entries[0].Batch.Version; firstVersion != query.Version {
			return nil, fmt.Errorf("%w, or than the key's grant: the changes after version %d are needed, and those after %d are available",
				ErrVersionPruned, w.version, firstVersion-1)
		}
		if w.version, w.interval = entries[len(entries)-1].Batch.Version, minWatchInterval; result.Answer.Truncated {
			w.interval = 0
		}
		return entries, nil
	}
	return nil, ctx.Err()
}

func listEvents(entry *history.LogEntry, prefix string) (events []Event) {
	for index, result := range entry.Results {
		if result.Status != history.StatusOK || result.Duplicate || result.FileCount == 0 {
			continue
		}
		operation := &entry.Batch.Operations[index]
		for changeIndex := range operation.Changes {
			if change := &operation.Changes[changeIndex]; change.MayWritePrefix(prefix) {
				event := Event{
					Version: entry.Batch.Version, Time: time.Unix(0, entry.Time).UTC(), Author: operation.Author,
					Kind: change.Kind.String(), Path: change.Path, Source: change.Source,
				}
				if change.Kind == history.ChangeCopyVersion {
					// A follower may have other content at that source by now.
					event.Kind, event.Source = history.ChangePut.String(), ""
				}
				events = append(events, event)
			}
		}
	}
	if len(events) > 0 {
		events[len(events)-1].IsLastOfVersion = true
	}
	return events
}

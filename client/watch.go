package client

import (
	"context"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// The least time between two reads of a watch doubles while there is no new version. Members mostly let it wait for longer.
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
	// Position is Version with the allocation's identity, for ResumeWatch.
	Position string `json:"position"`
}

// Watch iterates over the changes after sinceVersion that may affect a path with prefix: each committed one once, in order.
// It waits for further changes, also through an outage, and ends only after an error. That is ErrVersionPruned
// once a version that it needs is older than the retention. GetVersion returns the sinceVersion that omits all earlier changes.
// A version alone cannot show that the allocation was deleted and created again, so use ResumeWatch after a restart.
func (a *Allocation) Watch(ctx context.Context, prefix string, sinceVersion uint64) iter.Seq2[Event, error] {
	return a.ResumeWatch(ctx, prefix, strconv.FormatUint(sinceVersion, 10))
}

// ResumeWatch is Watch after the Position of an event. It gives ErrVersionPruned if that is of an earlier allocation with this name.
func (a *Allocation) ResumeWatch(ctx context.Context, prefix, position string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		w := watcher{handle: a.getHandle()}
		err := w.resolvePosition(ctx, position)
		waiter := w.handle.NewChangeWaiter(w.allocation, prefix)
		for err == nil {
			var events []Event
			events, err = w.readEvents(ctx, prefix)
			for _, event := range events {
				if event.Position = fmt.Sprint(event.Version, "@", w.allocation); !yield(event, nil) {
					return
				}
			}
			if err == nil && len(events) == 0 && w.interval > 0 {
				w.version = waiter.WaitForChange(ctx, w.version)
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
	version uint64
	// interval follows readAt before the next read. It is 0 while the log has further pages.
	interval time.Duration
	readAt   time.Time
}

// resolvePosition takes VERSION or VERSION@ALLOCATION_ID.
func (w *watcher) resolvePosition(ctx context.Context, position string) (err error) {
	versionText, identity, hasIdentity := strings.Cut(position, "@")
	if w.version, err = strconv.ParseUint(versionText, 10, 64); err != nil {
		return engine.MakeInvalidError("position %q is not that of an event", position)
	}
	options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}}
	return engine.RepeatWhileUnavailable(ctx, watchTimeout, func() error {
		result, err := w.handle.BeginCall().Read(ctx, AccessRead, options)
		switch w.allocation = result.GetAllocation(); {
		case err != nil:
			return err
		case hasIdentity && identity != w.allocation.String():
			return fmt.Errorf("%w: position %q is of another allocation, and this one has the ID %v", ErrVersionPruned, position, w.allocation)
		case w.version > result.Answer.Version:
			return engine.MakeInvalidError("version %d does not exist yet; the latest is %d", w.version, result.Answer.Version)
		}
		return nil
	})
}

func (w *watcher) runQuery(ctx context.Context, query history.Query) (*history.Answer, error) {
	result, err := w.handle.ReadWithRetries(ctx, w.allocation, coordinator.ReadOptions{Query: query}, watchTimeout)
	if err != nil {
		return nil, err
	}
	return result.Answer, nil
}

// readEvents returns those of the next page of committed batches.
func (w *watcher) readEvents(ctx context.Context, prefix string) (events []Event, err error) {
	if !wait.Sleep(ctx, max(w.interval-time.Since(w.readAt), 0)) {
		return nil, ctx.Err()
	}
	answer, err := w.runQuery(ctx, history.Query{
		Kind: history.QueryLog, AtVersion: true, Version: w.version + 1, Limit: logPageSize, Path: prefix, WithoutAttributes: true,
	})
	if err != nil {
		return nil, err
	}
	entries, lastOmittedVersion := answer.Log, answer.Version
	if len(entries) > 0 {
		lastOmittedVersion = entries[0].Batch.Version - 1
	}
	if err := w.skipVersions(ctx, lastOmittedVersion); err != nil {
		return nil, err
	}
	w.interval, w.readAt = min(max(2*w.interval, minWatchInterval), maxWatchInterval), time.Now()
	for index := range entries {
		events = append(events, listEvents(&entries[index], prefix)...)
		w.version, w.interval = entries[index].Batch.Version, minWatchInterval
	}
	if answer.Truncated {
		w.interval = 0
	}
	return events, nil
}

// skipVersions advances to lastVersion, up to which the log is pruned or precedes the key's grant. It fails if that may skip a change.
func (w *watcher) skipVersions(ctx context.Context, lastVersion uint64) error {
	if lastVersion <= w.version {
		return nil
	}
	answer, err := w.runQuery(ctx, history.Query{Kind: history.QueryState})
	if err != nil {
		return err
	}
	if !answer.State.IsUnchangedBetween(w.version, lastVersion) {
		return fmt.Errorf("%w, or than the key's grant: the changes after version %d are needed, and those after %d are available",
			ErrVersionPruned, w.version, lastVersion)
	}
	w.version = lastVersion
	return nil
}

func listEvents(entry *history.LogEntry, prefix string) (events []Event) {
	for index, result := range entry.Results {
		if !result.HasChangedFiles() {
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

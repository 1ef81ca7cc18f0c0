package client

import (
	"context"
	"iter"
	"time"

	"github.com/picoleta/ostraka/internal/replication/history"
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
		watcher, err := a.getHandle().NewWatcher(ctx, prefix, sinceVersion)
		for err == nil {
			var events []history.Event
			events, err = watcher.WaitForEvents(ctx)
			for index, stored := range events {
				event := Event{
					Version: stored.Version, Time: time.Unix(0, stored.Time).UTC(), Author: stored.Author,
					Kind: stored.Kind.String(), Path: stored.Path, Source: stored.Source,
					IsLastOfVersion: index+1 == len(events) || events[index+1].Version != stored.Version,
				}
				if !yield(event, nil) {
					return
				}
			}
		}
		yield(Event{}, a.wrapError("watch", prefix, err))
	}
}

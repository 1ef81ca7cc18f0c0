package history

import (
	"strings"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// Event is one applied change of a file or of a prefix.
type Event struct {
	Version uint64
	// Time is in Unix nanoseconds.
	Time                 int64
	Kind                 ChangeKind
	Author, Path, Source string
}

// Code implements codec.Value.
func (e *Event) Code(c *codec.Codec) {
	codec.Uint(c, &e.Version)
	codec.Int(c, &e.Time)
	codec.Uint(c, &e.Kind)
	c.String(&e.Author)
	c.String(&e.Path)
	c.String(&e.Source)
}

// MayAffectPrefix reports whether the change may store or remove a file whose path starts with prefix.
func (e *Event) MayAffectPrefix(prefix string) bool {
	overlapsPrefix := func(path string) bool {
		return strings.HasPrefix(path, prefix) || (e.Kind.IsPrefix() && strings.HasPrefix(prefix, path))
	}
	return overlapsPrefix(e.Path) || ((e.Kind == ChangeRename || e.Kind == ChangeRenamePrefix) && overlapsPrefix(e.Source))
}

// AppendEvents appends the events of the batch in order.
func (e *LogEntry) AppendEvents(events []Event) []Event {
	for index := range e.Results {
		operation := &e.Batch.Operations[index]
		for changeIndex := range operation.Changes {
			if change := &operation.Changes[changeIndex]; e.Results[index].hasChangedFiles() && change.Kind.writesFiles() {
				events = append(events, Event{
					Version: e.Batch.Version, Time: e.Time, Kind: change.Kind, Author: operation.Author, Path: change.Path, Source: change.Source,
				})
			}
		}
	}
	return events
}

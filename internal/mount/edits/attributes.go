//go:build linux

package edits

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// AttributeChanges maps each changed key to its value, or to nil if it is removed.
type AttributeChanges map[string]*string

// ApplyTo does not modify attributes.
func (c AttributeChanges) ApplyTo(attributes map[string]string) map[string]string {
	if len(c) == 0 {
		return attributes
	}
	changed := make(map[string]string, len(attributes)+len(c))
	maps.Copy(changed, attributes)
	for key, value := range c {
		if value == nil {
			delete(changed, key)
		} else {
			changed[key] = *value
		}
	}
	return changed
}

// MakeChange returns the change that stores c for path.
func (c AttributeChanges) MakeChange(path string) history.Change {
	change := history.Change{Kind: history.ChangeSetAttributes, Path: path, Attributes: engine.EncodeAttributes(c.ApplyTo(nil))}
	for _, key := range slices.Sorted(maps.Keys(c)) {
		if c[key] == nil {
			change.RemovedAttributes = append(change.RemovedAttributes, key)
		}
	}
	return change
}

//go:build linux

package tree

import (
	"cmp"
	"errors"
	"strings"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// conditionError is an engine.ErrConditionFailed with its condition.
type conditionError struct {
	error
	condition history.Condition
}

func (e *conditionError) Unwrap() error { return e.error }

// WithCondition adds the condition that has failed to err, for FindFailedCondition.
func WithCondition(err error, failed history.Condition) error { return &conditionError{err, failed} }

// FindFailedCondition returns the zero Condition unless err is from WithCondition.
func FindFailedCondition(err error) history.Condition {
	if failure, isFound := errors.AsType[*conditionError](err); isFound {
		return failure.condition
	}
	return history.Condition{}
}

// IsNameTaken reports whether a condition of RequireAbsentName has failed.
func IsNameTaken(err error) bool {
	kind := FindFailedCondition(err).Kind
	return kind == history.ConditionAbsent || kind == history.ConditionPrefixAbsent
}

// HasOtherAttributes reports whether a save has failed only because the file's attributes have changed.
func HasOtherAttributes(err error) bool { return content.HasOtherAttributes(FindFailedCondition(err)) }

// RequireNoOtherType adds the conditions that the name at path is stored with no suffix but ownSuffix.
func RequireNoOtherType(m *engine.Mutation, path, ownSuffix string) {
	for _, suffix := range []string{"", posixattr.LinkSuffix} {
		if suffix != ownSuffix && len(path)+len(suffix) <= history.MaxPathLength {
			m.AddCondition(history.Condition{Kind: history.ConditionAbsent, Path: path + suffix})
		}
	}
	if ownSuffix != "/" && len(path) < history.MaxPathLength {
		m.AddCondition(history.Condition{Kind: history.ConditionPrefixAbsent, Path: path + "/"})
	}
}

// RequireAbsentName adds the conditions that path is neither a file, nor a symbolic link, nor a directory.
func RequireAbsentName(m *engine.Mutation, path string) {
	m.AddCondition(history.Condition{Kind: history.ConditionAbsent, Path: path})
	RequireNoOtherType(m, path, "")
}

// RequireSameDirectory adds the conditions that the path of the directory n is as this mount last saw it. The caller holds the mutex.
func (n *Node) RequireSameDirectory(m *engine.Mutation) {
	switch path := n.GetPath(); {
	case n.Entry.IsRemoved:
		RequireAbsentName(m, strings.TrimSuffix(path, "/"))
	case n.Entry.IsStored():
		m.AddCondition(n.Entry.MakeCondition(path))
	case n.Entry.hasContentAtMarkerPath:
		m.AddCondition(history.Condition{Kind: history.ConditionPresent, Path: path})
	default:
		m.AddCondition(history.Condition{Kind: history.ConditionAbsent, Path: path})
		RequireNoOtherType(m, strings.TrimSuffix(path, "/"), "/")
	}
}

// ConfirmAt follows a commit at version with the conditions of RequireSameDirectory. The caller holds the mutex.
func (n *Node) ConfirmAt(version uint64) {
	if n.Entry.Version < version && n.Entry.IsRemoved {
		n.Entry, n.unmarkedVersion = n.tree.MakeImplicitDirectory(n.GetPath()), version
	}
	n.Entry.Version = max(n.Entry.Version, version)
}

// GetMarkerID returns the ID with which a new marker keeps the inode number of the directory n. The caller holds the mutex.
func (n *Node) GetMarkerID() uint64 { return cmp.Or(n.SubstituteID, n.Entry.FileID) }

// AddMarker stores a directory that exists only through its files. The caller holds the mutex.
func (n *Node) AddMarker(m *engine.Mutation, attributes map[string]string) {
	body := engine.MakeInlineBody(nil)
	body.Attributes = engine.EncodeAttributes(attributes)
	m.AddCondition(history.Condition{Kind: history.ConditionAbsent, Path: n.GetPath()})
	m.AddContent(history.Change{Kind: history.ChangePut, Path: n.GetPath(), FileID: n.GetMarkerID()}, &body)
}

// LacksMarker is false for the root of an allocation, which can have none. The caller holds the mutex.
func (n *Node) LacksMarker() bool { return !n.Entry.IsStored() && n.GetPath() != "" }

// NeedsMarker reports whether a rename of or from the directory n stores its marker. The caller holds the mutex.
func (n *Node) NeedsMarker() bool {
	return n.LacksMarker() && !n.Entry.IsRemoved && !n.Entry.hasContentAtMarkerPath
}

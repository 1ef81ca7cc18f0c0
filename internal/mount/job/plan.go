//go:build linux

package job

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/pinned"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

var errTooManyChanges = errors.New("the job has changed too many files for one version")

// action is what a write does to its stored path.
type action int

const (
	// actionNone belongs to a directory whose marker stays as it is or absent, and to a file that ends as it began.
	actionNone action = iota
	actionPut
	actionSetAttributes
	// actionMove takes a pinned file from a renamed directory.
	actionMove
)

// write is a name that the command has left changed, or a directory above one.
type write struct {
	parent   *write
	path     string
	fileType fs.FileMode
	action   action
	// previous is what the pinned version has under the name, unless a directory above was replaced.
	// isKept means that it has the same stored path, and for a directory also that its entries stay.
	previous *pinned.Entry
	isKept   bool
	// isOptional means that the action only sets the time of a kept directory, or gives it a marker.
	isOptional bool
	// isShared means that another writer has created the same directory, or its marker. That one stays.
	isShared bool

	// local is nil if the entry has moved with its directory, from source.
	local  *localFile
	source *pinned.Entry
	// attributes are the stored ones of the file that local descends from.
	attributes map[string]string
	body       *engine.PreparedBody
}

// plan is the difference between the pinned version and what the command has left.
type plan struct {
	pinnedVersion uint64
	prefix        string
	// writes has each directory before its entries.
	writes []*write
	// removals are the outermost entries that have left their stored paths, and removed has each stored file of those.
	removals []*pinned.Entry
	removed  map[string]*pinned.Entry
}

func (w *write) replacesDirectory() bool {
	return !w.isKept && w.previous != nil && w.previous.Mode.IsDir()
}

// isNewDirectory reports whether the pinned version has no directory at the path of w.
func (w *write) isNewDirectory() bool {
	return w.fileType.IsDir() && !w.isKept && !w.replacesDirectory()
}

// isBelow reports whether isMatch selects a directory above w.
func (w *write) isBelow(isMatch func(*write) bool) bool {
	return w.parent != nil && (isMatch(w.parent) || w.parent.isBelow(isMatch))
}

// guardsSubtree reports whether one check covers each path below the directory w, which so needs no condition.
func (w *write) guardsSubtree() bool {
	return w.replacesDirectory() || (w.isNewDirectory() && !w.isShared)
}

// mayBeShared reports whether the operation assumes that nobody else has created the directory w, and could do without that.
func (w *write) mayBeShared() bool {
	isCreated := w.isNewDirectory() || (w.isOptional && w.action == actionPut)
	return isCreated && !w.isShared && !w.isBelow((*write).guardsSubtree)
}

// buildMutation returns the operation. Its changes have no content before the upload.
func (p *plan) buildMutation() *engine.Mutation {
	m := new(engine.Mutation)
	// The root and each directory above it are kept directories, whose names no file or link may have taken.
	for index := 1; index < len(p.prefix); index++ {
		if path := p.prefix[:index+1]; path[index] == '/' {
			previous := &pinned.Entry{Entry: history.Entry{Path: path}}
			(&write{path: path, fileType: fs.ModeDir, previous: previous, isKept: true}).addConditions(m)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(p.removed)) {
		m.AddCondition(history.Condition{Kind: history.ConditionVersion, Path: path, Version: p.removed[path].File.Version})
	}
	// A rename keeps the file's ID. It must precede the removal of its source, so it cannot write into a removed directory.
	isRename := func(w *write) bool { return w.action == actionMove && !w.isBelow((*write).replacesDirectory) }
	for _, w := range p.writes {
		if !w.isBelow((*write).guardsSubtree) {
			w.addConditions(m)
		}
		if isRename(w) && !w.isShared {
			m.AddChange(history.Change{Kind: history.ChangeRename, Source: w.source.Path, Path: w.path})
		}
	}
	for _, removal := range p.removals {
		if removal.Mode.IsDir() {
			m.AddChange(history.Change{Kind: history.ChangeDeletePrefix, Path: removal.Path, IgnoreAbsent: true})
		} else {
			m.AddChange(history.Change{Kind: history.ChangeDelete, Path: removal.Path})
		}
	}
	for _, w := range p.writes {
		switch {
		case w.isShared || w.action == actionNone || isRename(w):
		case w.action == actionMove:
			// A copy without that attribute would show the time of its commit.
			attributes := posixattr.Metadata{ModTime: w.source.ModTime}.EncodeForSameContent(w.source.DecodeAttributes())
			m.AddChange(history.Change{
				Kind: history.ChangeCopyVersion, Source: w.source.Path, Path: w.path, Version: p.pinnedVersion,
				ReplaceAttributes: true, Attributes: engine.EncodeAttributes(attributes),
			})
		case w.action == actionSetAttributes:
			m.AddChange(w.makeAttributeChange())
		case w.body == nil:
			m.AddChange(history.Change{Kind: history.ChangePut, Path: w.path, Attributes: w.encodeAttributes()})
		default:
			m.AddContent(history.Change{Kind: history.ChangePut, Path: w.path}, w.body)
		}
	}
	return m
}

func (w *write) makeAttributeChange() history.Change {
	change := history.Change{Kind: history.ChangeSetAttributes, Path: w.path}
	if w.isOptional {
		change.Attributes = []history.Attribute{{Key: posixattr.ModTimeKey, Value: posixattr.FormatTime(w.local.metadata.ModTime)}}
		return change
	}
	change.Attributes = w.encodeAttributes()
	for _, stored := range w.previous.File.Attributes {
		if !slices.ContainsFunc(change.Attributes, func(kept history.Attribute) bool { return kept.Key == stored.Key }) {
			change.RemovedAttributes = append(change.RemovedAttributes, stored.Key)
		}
	}
	return change
}

// addConditions requires that the name of w is as in the pinned version, apart from what a removal checks.
func (w *write) addConditions(m *engine.Mutation) {
	require := func(kind history.ConditionKind, path string) {
		if len(path) <= history.MaxPathLength {
			m.AddCondition(history.Condition{Kind: kind, Path: path})
		}
	}
	switch {
	case !w.isKept || w.isShared || (w.action == actionNone && w.fileType.IsDir()):
	case w.previous.IsPrefix:
		require(history.ConditionAbsent, w.path)
	case w.isOptional:
		require(history.ConditionPresent, w.path)
	default:
		m.AddCondition(history.Condition{Kind: history.ConditionVersion, Path: w.path, Version: w.previous.File.Version})
	}
	if w.isKept && !w.fileType.IsDir() {
		return
	}
	// A file, a link and a directory of one name would hide each other.
	name := posixattr.GetLocalName(w.path, w.fileType)
	for _, path := range []string{name, name + posixattr.LinkSuffix, name + "/"} {
		switch {
		case w.previous != nil && w.previous.Path == path, w.isShared && path == w.path:
		case strings.HasSuffix(path, "/"):
			require(history.ConditionPrefixAbsent, path)
		default:
			require(history.ConditionAbsent, path)
		}
	}
}

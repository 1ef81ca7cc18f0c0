//go:build linux

package job

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/pinned"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	comparedBlockSize = 1 << 20
	// clockTolerance covers the coarse clock from which the kernel takes the time of a directory.
	clockTolerance = time.Second
)

// scanner compares the overlay's layers.
type scanner struct {
	*job
	*plan
	upper upperReader
}

// scanOutput returns how the files that the command has left differ from the pinned version.
func (j *job) scanOutput(ctx context.Context) (*plan, error) {
	s := &scanner{job: j, plan: &plan{pinnedVersion: j.view.GetVersion(), prefix: j.config.Prefix, removed: map[string]*pinned.Entry{}}}
	s.upper.overlayPrefix, s.upper.originalModes = j.workspace.overlayPrefix, map[uint64]fs.FileMode{}
	local, err := s.upper.readFile(j.workspace.getPath(upperName))
	if err != nil {
		return nil, err
	}
	root := j.view.GetRoot()
	// The root is no write, so a job neither needs nor changes its marker.
	return s.plan, s.scanDirectory(ctx, &write{path: root.Path, fileType: fs.ModeDir, previous: root, isKept: true, local: local}, root)
}

// scanDirectory adds the entries of a directory. lower, unless nil, is the pinned directory whose entries show through it.
func (s *scanner) scanDirectory(ctx context.Context, directory *write, lower *pinned.Entry) error {
	isShadowed := map[string]bool{}
	if directory.local != nil {
		entries, err := os.ReadDir(directory.local.path)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			isShadowed[entry.Name()] = true
			if err := s.scanLocalEntry(ctx, directory, lower, entry.Name()); err != nil {
				return err
			}
		}
	}
	if directory.isKept || lower == nil {
		return nil
	}
	for entry, err := range s.view.ScanDirectory(ctx, lower) {
		if err == nil && !isShadowed[entry.Name] {
			moved := &write{parent: directory, path: directory.path + entry.Path[len(lower.Path):], fileType: entry.Mode.Type(), source: entry}
			if moved.action = actionMove; entry.IsPrefix {
				moved.action = actionNone
			}
			if err = s.addWrite(moved); err == nil && entry.Mode.IsDir() {
				err = s.scanDirectory(ctx, moved, entry)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findEntry returns nil unless directory is one, and has name.
func (s *scanner) findEntry(ctx context.Context, directory *pinned.Entry, name string) (*pinned.Entry, error) {
	if directory == nil || !directory.Mode.IsDir() {
		return nil, nil
	}
	return s.view.FindEntry(ctx, directory, name)
}

func (s *scanner) scanLocalEntry(ctx context.Context, parent *write, parentLower *pinned.Entry, name string) error {
	local, err := s.upper.readFile(filepath.Join(parent.local.path, name))
	if err != nil {
		return err
	}
	lower, err := s.findEntry(ctx, parentLower, name)
	if err != nil {
		return err
	}
	fileType := local.metadata.Mode.Type()
	w := &write{parent: parent, path: posixattr.GetStoredPath(parent.path+name, fileType), fileType: fileType, local: local, action: actionPut}
	if parent.isKept {
		w.previous = lower
	}
	switch {
	case fileType&^(fs.ModeDir|fs.ModeSymlink) != 0:
		if !local.isWhiteout {
			s.config.Logger.Warn("a socket, FIFO or device is not published", "path", parent.path+name)
		}
		return s.removeEntry(ctx, parent, w.previous)
	case fileType != fs.ModeSymlink && strings.HasSuffix(name, posixattr.LinkSuffix):
		return fmt.Errorf("path %q ends with %s, which marks a symbolic link", parent.path+name, posixattr.LinkSuffix)
	case fileType.IsDir():
		return s.scanLocalDirectory(ctx, w, parentLower, lower)
	}
	if lower != nil && lower.Mode.Type() == fileType {
		w.attributes = lower.DecodeAttributes()
	}
	if w.isKept = w.previous != nil && w.previous.Path == w.path; !w.isKept {
		err = s.removeEntry(ctx, parent, w.previous)
	} else if isEqual, compareErr := s.hasPreviousContent(ctx, w); isEqual {
		// An open for writing, a hard link or a change of attributes has copied the file. It may also have been rewritten.
		w.action = actionNone
		if w.hasOtherAttributes() {
			w.action = actionSetAttributes
		}
	} else {
		err = compareErr
	}
	if err != nil {
		return err
	}
	return s.addWrite(w)
}

// scanLocalDirectory takes sameName, which is what parentLower has under the name of w.
func (s *scanner) scanLocalDirectory(ctx context.Context, w *write, parentLower, sameName *pinned.Entry) (err error) {
	lower := sameName
	if redirect := w.local.redirect; redirect != "" {
		if lower = parentLower; strings.HasPrefix(redirect, "/") {
			lower = s.view.GetRoot()
		}
		for name := range strings.SplitSeq(strings.TrimPrefix(redirect, "/"), "/") {
			if lower, err = s.findEntry(ctx, lower, name); err != nil {
				return err
			}
		}
	}
	if w.local.isOpaque || lower == nil || !lower.Mode.IsDir() {
		lower = nil
	} else {
		w.attributes = lower.DecodeAttributes()
	}
	if w.isKept = lower != nil && w.previous != nil && w.previous.Path == lower.Path; w.isKept {
		s.selectDirectoryAction(w)
	} else if err := s.removeEntry(ctx, w.parent, w.previous); err != nil {
		return err
	}
	if err := s.addWrite(w); err != nil {
		return err
	}
	return s.scanDirectory(ctx, w, lower)
}

// selectDirectoryAction ignores the time that a change of the entries has given the kept directory w, as a mount does.
func (s *scanner) selectDirectoryAction(w *write) {
	modTime := w.local.metadata.ModTime
	isTimeSet := modTime.Before(s.startedAt.Add(-clockTolerance)) || modTime.After(time.Now().Add(clockTolerance))
	if isTimeSet = isTimeSet && !modTime.Equal(w.previous.ModTime); !isTimeSet {
		w.local.metadata.ModTime = w.previous.ModTime
	}
	switch w.isOptional = !w.hasOtherAttributes(); {
	case w.isOptional && !isTimeSet:
		w.action = actionNone
	case !w.previous.IsPrefix:
		w.action = actionSetAttributes
	}
}

// hasOtherAttributes compares the mode and the extended attributes with those of w.previous.
func (w *write) hasOtherAttributes() bool {
	stored := w.previous.DecodeAttributes()
	maps.DeleteFunc(stored, func(key, _ string) bool {
		return !posixattr.IsPOSIXKey(key) || key == posixattr.ModeKey || key == posixattr.ModTimeKey
	})
	return (w.local.metadata.Mode != w.previous.Mode && w.fileType != fs.ModeSymlink) || !maps.Equal(stored, w.local.extendedAttributes)
}

// hasPreviousContent compares the bytes only of a file that has its previous size and time.
func (s *scanner) hasPreviousContent(ctx context.Context, w *write) (bool, error) {
	if w.local.size != w.previous.File.Size || !w.local.metadata.ModTime.Equal(w.previous.ModTime) {
		return false, nil
	}
	previous, err := s.view.OpenContent(ctx, w.previous)
	if err != nil {
		return false, err
	}
	reader, err := w.local.openContent()
	if err != nil {
		return false, err
	}
	defer reader.Close()
	blockSize := min(comparedBlockSize, w.local.size)
	local, stored := make([]byte, blockSize), make([]byte, blockSize)
	for offset := int64(0); offset < w.local.size; offset += blockSize {
		size := min(blockSize, w.local.size-offset)
		if _, err := io.ReadFull(reader, local[:size]); err != nil {
			return false, err
		}
		if err := previous.ReadAt(ctx, stored[:size], offset); err != nil || !bytes.Equal(local[:size], stored[:size]) {
			return false, err
		}
	}
	return true, nil
}

// removeEntry records that entry, which may be nil, has left the kept directory parent.
func (s *scanner) removeEntry(ctx context.Context, parent *write, entry *pinned.Entry) error {
	if entry == nil {
		return nil
	}
	if parent.previous.IsPrefix && parent.action == actionNone {
		parent.action = actionPut // A directory without a marker would end with its last file.
	}
	s.removals = append(s.removals, entry)
	return s.removeTree(ctx, entry)
}

func (s *scanner) removeTree(ctx context.Context, root *pinned.Entry) error {
	if !root.IsPrefix {
		s.removed[root.Path] = root
	}
	if err := s.checkCount(); err != nil || !root.Mode.IsDir() {
		return err
	}
	for entry, err := range s.view.ScanDirectory(ctx, root) {
		if err == nil {
			err = s.removeTree(ctx, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *scanner) addWrite(w *write) error {
	if len(w.path) > history.MaxPathLength {
		return fmt.Errorf("path %.200q has %d bytes, and the limit is %d", w.path, len(w.path), history.MaxPathLength)
	}
	s.writes = append(s.writes, w)
	return s.checkCount()
}

// checkCount ends the scan early. The members count exactly.
func (s *scanner) checkCount() error {
	if max(len(s.writes), len(s.removed)) > history.MaxChangedFiles {
		return fmt.Errorf("%w: the limit is %d", errTooManyChanges, history.MaxChangedFiles)
	}
	return nil
}

// encodeAttributes keeps the stored attributes that belong to other interfaces.
func (w *write) encodeAttributes() []history.Attribute {
	attributes := map[string]string{}
	maps.Copy(attributes, w.attributes)
	maps.DeleteFunc(attributes, func(key, _ string) bool { return posixattr.IsPOSIXKey(key) })
	maps.Copy(attributes, w.local.extendedAttributes)
	if w.action == actionSetAttributes {
		return engine.EncodeAttributes(w.local.metadata.EncodeForSameContent(attributes))
	}
	return engine.EncodeAttributes(engine.OmitContentAttributes(w.local.metadata.EncodeForNewContent(w.path, attributes)))
}

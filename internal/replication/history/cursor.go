package history

import (
	"bytes"
	"math"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// latestVersion selects the current files.
const latestVersion = math.MaxUint64

// findSupersededValue returns the encoded file of path that was the first to be superseded above version, or nil.
func findSupersededValue(reader kv.Reader, keys keyBuilder, path string, version uint64) []byte {
	for _, value := range kv.ScanRange(reader, keys.makeOldFileKey(path, version+1), keys.makeOldFileKey(path, latestVersion)) {
		return bytes.Clone(value)
	}
	return nil
}

// resolvePast sets past to the file at version, given current, and returns the number of bytes that it read.
//
// A file is visible from its own version until the one that superseded it.
// So a create needs no record: the path was absent where no file is visible.
func (s *pathState) resolvePast(reader kv.Reader, keys keyBuilder, version uint64, decode fileDecoder) int {
	if version == latestVersion || (s.current != nil && s.current.Version <= version) {
		s.past = s.current
		return 0
	}
	value := findSupersededValue(reader, keys, s.path, version)
	if file := decode(value); file != nil && file.Version <= version {
		s.past = file
	}
	return len(value)
}

// hasChanged reports whether the path's file is another one than at the resolved version.
func (s pathState) hasChanged() bool { return s.current != s.past }

// fileCursor visits in order the paths with a prefix that have, or at a retained version had, a file.
type fileCursor struct {
	keys    keyBuilder
	version uint64
	decode  fileDecoder

	files    kv.Iterator
	hasFile  bool
	filePath string
	// oldFiles is nil at latestVersion.
	oldFiles    kv.Iterator
	hasOldFile  bool
	oldFilePath string

	// With isBounded, readEntry ends at the path stoppedAt once skippedCount exceeds maxSkippedPaths.
	isBounded    bool
	skippedCount int
	stoppedAt    string
}

// maxSkippedPaths limits the cost of a page of an earlier version to about that of a full page.
const maxSkippedPaths = MaxQueryLimit

func newPrefixIterator(reader kv.Reader, prefix []byte) kv.Iterator {
	return reader.NewIterator(prefix, kv.GetPrefixEnd(prefix))
}

// newFileCursor returns an unpositioned cursor that resolves each path at version.
func newFileCursor(reader kv.Reader, keys keyBuilder, prefix string, version uint64) *fileCursor {
	cursor := &fileCursor{keys: keys, version: version, decode: decodeFile, files: newPrefixIterator(reader, keys.makeFileKey(prefix))}
	if version != latestVersion {
		cursor.oldFiles = newPrefixIterator(reader, keys.makeOldFilePrefix(prefix))
	}
	return cursor
}

func (c *fileCursor) close() {
	c.files.Close()
	if c.oldFiles != nil {
		c.oldFiles.Close()
	}
}

// seekPath moves to the first path that is at least path.
func (c *fileCursor) seekPath(path string) {
	c.setFilePosition(c.files.SeekGE(c.keys.makeFileKey(path)))
	if c.oldFiles != nil {
		c.seekOldFile(path)
	}
}

func (c *fileCursor) setFilePosition(valid bool) {
	c.hasFile = valid
	if valid {
		c.filePath = string(c.files.Key()[kv.PrefixLength:])
	}
}

func (c *fileCursor) seekOldFile(path string) {
	c.setOldFilePosition(c.oldFiles.SeekGE(c.keys.makeOldFilePrefix(path)))
}

func (c *fileCursor) setOldFilePosition(valid bool) {
	c.hasOldFile = valid
	if valid {
		c.oldFilePath = parseEscapedPath(c.oldFiles.Key(), versionKeyLength)
	}
}

// readPath returns the state at the cursor and the number of bytes that it read, and advances.
func (c *fileCursor) readPath() (state pathState, size int, found bool) {
	switch {
	case c.hasFile && (!c.hasOldFile || c.filePath <= c.oldFilePath):
		value := c.files.Value()
		state, size = pathState{path: c.filePath, current: c.decode(value)}, len(value)
		c.setFilePosition(c.files.Next())
	case c.hasOldFile:
		state.path = c.oldFilePath
	default:
		return state, 0, false
	}
	size += len(state.path)
	if state.current != nil && state.current.Version <= c.version {
		state.past = state.current
	}
	if c.hasOldFile && c.oldFilePath == state.path {
		if state.past == nil {
			size += c.readPast(&state)
		}
		c.skipOldFiles(state.path)
	}
	return state, size, true
}

// readPast is resolvePast with the cursor's iterator, which is at the path's first superseded file. That is usually the only one.
func (c *fileCursor) readPast(state *pathState) int {
	if key := c.keys.makeOldFileKey(state.path, c.version+1); bytes.Compare(c.oldFiles.Key(), key) < 0 {
		c.setOldFilePosition(c.oldFiles.SeekGE(key))
		if !c.hasOldFile || c.oldFilePath != state.path {
			return 0
		}
	}
	value := c.oldFiles.Value()
	if file := c.decode(value); file.Version <= c.version {
		state.past = file
	}
	return len(value)
}

// skipOldFiles moves past path. It tries a step first, which is much cheaper than a seek.
func (c *fileCursor) skipOldFiles(path string) {
	if c.hasOldFile && c.oldFilePath == path {
		c.setOldFilePosition(c.oldFiles.Next())
	}
	if c.hasOldFile && c.oldFilePath == path {
		c.seekOldFile(getNextPath(path))
	}
}

// readEntry implements listCursor.
func (c *fileCursor) readEntry() (entry Entry, path string, size int, found bool) {
	for {
		state, size, found := c.readPath()
		if !found {
			return Entry{}, "", 0, false
		}
		if state.past != nil {
			return Entry{Path: state.path, File: *state.past.deriveIdentity(state.path)}, state.path, size, true
		}
		if c.skippedCount++; c.isBounded && c.skippedCount > maxSkippedPaths {
			c.stoppedAt = state.path
			return Entry{}, "", 0, false
		}
	}
}

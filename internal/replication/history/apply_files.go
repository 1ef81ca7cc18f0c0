package history

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/kv"
)

func (a *applier) applyPut(change *Change) Status {
	extents, status := a.nameContent(&change.Content)
	if status != StatusOK {
		return status
	}
	a.result.FileCount++
	return a.putNewContent(change, change.makeFile(extents))
}

func (h *Change) makeFile(extents []Extent) *File {
	return &File{Size: h.Content.Size, ETag: h.Content.ETag, Digest: h.Content.Digest, Attributes: h.Attributes, Extents: extents}
}

func (a *applier) applySetAttributes(change *Change) Status {
	file := a.getFile(change.Path)
	if file == nil {
		return StatusNotFound
	}
	isRemoved := make(map[string]bool, len(change.RemovedAttributes))
	for _, key := range change.RemovedAttributes {
		isRemoved[key] = true
	}
	kept := slices.DeleteFunc(file.Attributes, func(attribute Attribute) bool { return isRemoved[attribute.Key] })
	if file.Attributes = mergeAttributes(kept, change.Attributes); ValidateAttributes(file.Attributes) != nil {
		return StatusTooLarge
	}
	a.retainExtents(file.Extents)
	a.result.FileCount++
	return a.putFile(change.Path, file.deriveIdentity(change.Path))
}

func (a *applier) applyCopy(change *Change) Status {
	return a.copyFile(change, a.getFile(change.Source))
}

func (a *applier) applyCopyVersion(change *Change) Status {
	source, status := a.resolvePath(change.Source, change.Version)
	if status != StatusOK {
		return status
	}
	return a.copyFile(change, source.past)
}

// copyFile modifies file, which is nil if the source is absent.
func (a *applier) copyFile(change *Change, file *File) Status {
	if file == nil {
		return StatusNotFound
	}
	if change.ReplaceAttributes {
		file.Attributes = change.Attributes
	}
	a.retainExtents(file.Extents)
	a.result.FileCount++
	a.result.ETag, a.result.Size = file.ETag, file.Size
	return a.putFile(change.Path, a.assignIdentity(file, 0))
}

// pathState is a path with its current file and the file that it had at some version. Either may be nil.
type pathState struct {
	path          string
	current, past *File
}

// selectPath returns the path's state if it has a file.
func (a *applier) selectPath(path string) []pathState {
	if file := a.getFile(path); file != nil {
		return []pathState{{path: path, current: file}}
	}
	return nil
}

// selectFiles drains and closes cursor, and returns the states that satisfy isSelected.
// The changes follow afterwards, because keys must not change under an open iterator.
func (a *applier) selectFiles(cursor *fileCursor, isSelected func(pathState) bool) ([]pathState, Status) {
	defer cursor.close()
	var selected []pathState
	cursor.seekPath("")
	for state, size, found := cursor.readPath(); found; state, size, found = cursor.readPath() {
		if isSelected(state) {
			selected = append(selected, state)
		}
		a.work += max(size, scannedPathWork)
		if len(selected) > MaxChangedFiles || a.checkWork() != StatusOK {
			return nil, StatusTooManyFiles
		}
	}
	return selected, StatusOK
}

func (a *applier) selectPrefix(prefix string) ([]pathState, Status) {
	return a.selectFiles(newFileCursor(a.effects.Writes, a.keys, prefix, latestVersion), func(pathState) bool { return true })
}

func (a *applier) hasPrefix(prefix string) bool {
	a.work += iteratorWork
	for range kv.ScanPrefix(a.effects.Writes, a.keys.makeFileKey(prefix)) {
		return true
	}
	return false
}

// hasPathBelow is hasPrefix without the path that equals prefix.
func (a *applier) hasPathBelow(prefix string) bool {
	a.work += iteratorWork
	key := a.keys.makeFileKey(prefix)
	for range kv.ScanRange(a.effects.Writes, getNextKey(key), kv.GetPrefixEnd(key)) {
		return true
	}
	return false
}

func (a *applier) applyDelete(change *Change) Status {
	return a.deleteFiles(a.selectPath(change.Path), change.IgnoreAbsent)
}

func (a *applier) applyDeletePrefix(change *Change) Status {
	files, status := a.selectPrefix(change.Path)
	if status != StatusOK {
		return status
	}
	return a.deleteFiles(files, change.IgnoreAbsent)
}

func (a *applier) deleteFiles(files []pathState, ignoreAbsent bool) Status {
	if len(files) == 0 && !ignoreAbsent {
		return StatusNotFound
	}
	for _, file := range files {
		if status := a.replaceFile(file.path, file.current, nil); status != StatusOK {
			return status
		}
	}
	a.result.FileCount += uint32(len(files))
	return StatusOK
}

func (a *applier) applyRename(change *Change) Status {
	return a.renameFiles(a.selectPath(change.Source), change.Source, change.Path)
}

func (a *applier) applyRenamePrefix(change *Change) Status {
	files, status := a.selectPrefix(change.Source)
	if status != StatusOK {
		return status
	}
	return a.renameFiles(files, change.Source, change.Path)
}

// renameFiles deletes all sources before it writes any destination, because the two sets may overlap.
func (a *applier) renameFiles(files []pathState, sourcePrefix, destinationPrefix string) Status {
	position := renamePosition{a.version, uint32(len(a.pathWrites))}
	for _, file := range files {
		if length := len(file.path) - len(sourcePrefix) + len(destinationPrefix); length == 0 || length > MaxPathLength {
			return StatusInvalidPath
		}
		a.retainExtents(file.current.Extents)
		if a.hasFormat(5) {
			a.logRename(departure{file.path, destinationPrefix + file.path[len(sourcePrefix):], position}, file.current)
		} else {
			a.recordMovedExtents(file.path, file.current)
		}
		if status := a.checkWork(); status != StatusOK {
			return status
		}
	}
	status := a.deleteFiles(files, false)
	// For a new directory, one scan replaces a lookup for each file.
	mayReplace := len(files) < 2 || a.hasPrefix(destinationPrefix)
	for i := 0; i < len(files) && status == StatusOK; i++ {
		path := destinationPrefix + files[i].path[len(sourcePrefix):]
		if !a.isLegacy() {
			files[i].current.deriveIdentity(files[i].path)
		}
		if mayReplace {
			status = a.putFile(path, files[i].current)
		} else {
			status = a.replaceFile(path, nil, files[i].current)
		}
	}
	return status
}

func (a *applier) resolvePath(path string, version uint64) (pathState, Status) {
	if status := a.state.checkPathVersion(a.effects.Writes, a.keys, path, version); status != StatusOK {
		return pathState{}, status
	}
	state := pathState{path: path, current: a.getFile(path)}
	size := state.resolvePast(a.effects.Writes, a.keys, version, decodeFile)
	a.work += keyWork + size
	return state, StatusOK
}

func (a *applier) applyRestore(change *Change) Status {
	state, status := a.resolvePath(change.Path, change.Version)
	if status != StatusOK {
		return status
	}
	if state.current == nil && state.past == nil {
		return StatusNotFound
	}
	// An unchanged file is written too, so that the result's version is the file's.
	return a.restoreFile(state)
}

func (a *applier) applyRestorePrefix(change *Change) Status {
	if status := a.state.checkVersion(a.effects.Writes, a.keys, change.Version); status != StatusOK {
		return status
	}
	files, status := a.selectFiles(newFileCursor(a.effects.Writes, a.keys, change.Path, change.Version), pathState.hasChanged)
	for i := 0; i < len(files) && status == StatusOK; i++ {
		status = a.restoreFile(files[i])
	}
	return status
}

func (a *applier) restoreFile(state pathState) Status {
	if state.past != nil {
		a.retainExtents(state.past.Extents)
		state.past = a.assignIdentity(new(*state.past), 0)
	}
	a.result.FileCount++
	return a.replaceFile(state.path, state.current, state.past)
}

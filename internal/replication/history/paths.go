package history

// noWriter is the previous writer of a path that the batch has not changed.
const noWriter = -1

// pathWrite is one change of a path within a batch.
type pathWrite struct {
	path string
	// previousWriter is the index of the operation that changed the path before, or noWriter.
	previousWriter int
	// replacesFile is false if the path had no file.
	replacesFile bool
	// pruneWork estimates the cost of pruning the superseded file. It is 0 if the write stored none.
	pruneWork int
	// difference is what the write adds to the sums of its span.
	difference FileSums
}

func (a *applier) getFile(path string) *File { return decodeFile(a.getValue(a.keys.makeFileKey(path))) }

// putFile sets path to file, and takes over the caller's references to its extents.
func (a *applier) putFile(path string, file *File) Status {
	return a.replaceFile(path, a.getFile(path), file)
}

func (a *applier) makePathWrite(path string, current *File) pathWrite {
	write := pathWrite{path: path, previousWriter: noWriter, replacesFile: current != nil}
	if index, found := a.lastWriters[path]; found {
		write.previousWriter = index
	}
	return write
}

// replaceFile changes path from current to next, either of which may be nil.
// It sets next's version and time, and takes over the caller's references to its extents.
func (a *applier) replaceFile(path string, current, next *File) Status {
	write := a.makePathWrite(path, current)
	if status := a.checkWrite(a.operation.BaseVersion, write, current, next); status != StatusOK {
		return status
	}
	if current != nil {
		write.pruneWork = a.supersedeFile(path, current)
	}
	write.difference.addFile(path, current, -1)
	write.difference.addFile(path, next, 1)
	a.lastWriters[path], a.pathWrites = a.operationIndex, append(a.pathWrites, write)
	a.state.LastChangeVersion = a.version

	var value []byte
	if next != nil {
		next.Version, next.Time = a.version, a.state.Time
		a.state.FileCount++
		a.state.FileBytes += next.Size
		value = encodeFile(next)
	} else {
		a.state.LastDeleteVersion = a.version
	}
	a.setValue(a.keys.makeFileKey(path), value)
	return a.checkWork()
}

// supersedeFile moves file, with its references, to kv.SpaceOld, and returns the work of pruning it.
// A file that this batch wrote is visible at no version, so it is released instead.
func (a *applier) supersedeFile(path string, file *File) (pruneWork int) {
	a.state.FileCount--
	a.state.FileBytes -= file.Size
	if file.Version == a.version {
		a.releaseExtents(file.Extents)
		return 0
	}
	key, value := a.keys.makeOldFileKey(path, a.version), encodeFile(file)
	a.setValue(key, value)
	a.countSupersededExtents(file.Extents)
	a.state.LastSupersedeVersion = a.version
	if a.hasFormat(4) && file.Time > max(a.state.Time, 0) {
		a.state.RevokedTime = max(a.state.RevokedTime, uint64(file.Time))
	}
	a.countRetainedBytes(file.Size)
	a.state.ExtentListBytes += a.measureExtentList(file)
	return len(key) + len(value) + 2*keyWork*(1+len(file.Extents))
}

func (a *applier) findSupersededFile(path string, version uint64) *File {
	value := findSupersededValue(a.effects.Writes, a.keys, path, version)
	a.work += keyWork + len(value)
	return decodeFile(value)
}

func (a *applier) markSupersededResults(writes []pathWrite) {
	for _, write := range writes {
		if write.replacesFile && write.previousWriter != noWriter && write.previousWriter != a.operationIndex {
			a.results[write.previousWriter].Superseded = true
		}
	}
}

func (a *applier) revertLastWriters(writes []pathWrite) {
	for i := len(writes) - 1; i >= 0; i-- {
		if write := writes[i]; write.previousWriter == noWriter {
			delete(a.lastWriters, write.path)
		} else {
			a.lastWriters[write.path] = write.previousWriter
		}
	}
}

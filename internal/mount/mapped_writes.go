//go:build linux

package mount

import (
	"errors"
	"slices"
)

// The kernel writes the changed pages of all mappings of an inode through the handle that was mapped last, and reports no mapping.
// So any handle of that inode which can read and write may be the writer.

// listMappableHandles includes h. The caller holds the mutex.
func (h *fileHandle) listMappableHandles() []*fileHandle {
	return slices.DeleteFunc(slices.Clone(h.node.handles), func(other *fileHandle) bool {
		return other != h && (other.kernelNode != h.kernelNode || !other.isReadable || !other.isWritable)
	})
}

// mayHaveRefusedWrites reports whether the conflict copy that the node of h has become may have its writes. The caller holds the mutex.
func (h *fileHandle) mayHaveRefusedWrites() bool {
	return (h.hasWritten || h.mayHaveWrittenPages) && errors.Is(h.node.failure, errConflict)
}

// findMappedWriter returns the handle of an exclusive lock's holder, or else named, through which the kernel has sent a mapped write.
// It also prepares each possible writer for bindEdit.
func (f *fileSystem) findMappedWriter(named *fileHandle) (writer *fileHandle) {
	var handles []*fileHandle
	f.runLocked(func() {
		handles, writer = named.listMappableHandles(), named
		if index := slices.IndexFunc(handles, (*fileHandle).hasWriteLock); index >= 0 && !named.hasWriteLock() {
			writer = handles[index]
		}
	})
	for _, h := range handles {
		f.bindHandle(h, h.opener)
	}
	return writer
}

// bindMappedWrite follows a mapped write to e through h. The locks of each possible writer fence it, and unless h has an exclusive one,
// each must have had the stored version. The caller holds both locks.
func (e *edit) bindMappedWrite(h *fileHandle, change *modification) {
	n, hasWriteLock := h.node, h.hasWriteLock()
	for _, other := range h.listMappableHandles() {
		e.bindEdit(other, change)
		other.mayHaveWrittenPages = true
		mayBeOutdated := !hasWriteLock && other.opener != h.opener && other.base != n.Entry.Stamp && !other.isSuperseded
		if mayBeOutdated && n.volume.bases.FindOwnBase(n.GetPath(), other.opener) != n.Entry.Stamp {
			e.MarkOutdated()
		}
	}
}

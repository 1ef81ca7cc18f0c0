//go:build linux

package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

func clipBuffer(buffer []byte, offset, fileSize int64) []byte {
	return buffer[:max(min(int64(len(buffer)), fileSize-offset), 0)]
}

func (f *fileSystem) Read(interrupted <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	status := f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, _ *node) (err error) {
		h := f.getHandle(in.Fh)
		end := int64(in.Offset) + int64(in.Size)
		var previous tree.Stamp
		var isCurrent bool
		f.runLocked(func() {
			previous, isCurrent = h.base, h.base == h.node.Entry.Stamp && h.node.edit != nil && h.node.edit.IsOnlyAppend()
		})
		if err := f.publishReadAppends(ctx, f.getHandleNode(h), end); err != nil {
			return err
		}
		// A read that has published another user's appends, and returns all of them, has seen that version.
		f.runLocked(func() {
			if n := h.node; isCurrent && h.base == previous && n.Entry.Stamp != previous && n.edit == nil && end >= n.Entry.Size {
				h.recordRead()
			}
		})
		if err := f.followAppends(ctx, h, end); err != nil {
			return err
		}
		buffer, err = f.readFile(ctx, h, buffer[:in.Size], int64(in.Offset))
		return err
	})
	if status != fuse.OK {
		return nil, status
	}
	f.metrics.readBytes.Add(uint64(len(buffer)))
	return fuse.ReadResultData(buffer), status
}

// followAppends precedes a read up to the offset end. Only for a cached read does the kernel ask for the size itself.
func (f *fileSystem) followAppends(ctx context.Context, h *fileHandle, end int64) error {
	var isPastEnd bool
	if f.runLocked(func() { isPastEnd = h.hasDirectReads && end > h.node.getSize() }); !isPastEnd {
		return nil
	}
	return f.refreshIfExpired(ctx, f.getHandleNode(h))
}

// readFile returns the part of buffer that it has filled. Reads of a file without unsaved changes are concurrent.
func (f *fileSystem) readFile(ctx context.Context, h *fileHandle, buffer []byte, offset int64) ([]byte, error) {
	for {
		var version *content.Version
		var hasEdit, isFenced, isUnrefreshed bool
		f.runLocked(func() {
			n := h.node
			if version, hasEdit, isFenced, isUnrefreshed = n.Entry.Content, n.edit != nil, h.isFenced, h.isUnrefreshed; !isUnrefreshed {
				n.recordPageRead(h)
			}
		})
		if isUnrefreshed {
			return nil, syscall.ESTALE
		}
		if isFenced {
			return nil, engine.ErrLockLost
		}
		if !hasEdit {
			buffer = clipBuffer(buffer, offset, version.GetSize())
			h.readAhead.RecordRead(version, offset, int64(len(buffer)))
			return buffer, version.ReadAt(ctx, buffer, offset)
		}
		n, err := f.acquireHandleNode(ctx, h)
		if err != nil {
			return nil, err
		}
		if e := n.edit; e != nil {
			buffer = clipBuffer(buffer, offset, e.Size)
			err := e.Draft.ReadAt(ctx, buffer, offset)
			n.releaseLock()
			return buffer, err
		}
		n.releaseLock()
	}
}

func (f *fileSystem) Readlink(interrupted <-chan struct{}, header *fuse.InHeader) (target []byte, _ fuse.Status) {
	status := f.serveRequest(interrupted, header, func(ctx context.Context, n *node) error {
		var version *content.Version
		if f.runLocked(func() { version = n.Entry.Content }); version == nil {
			if err := f.refreshNode(ctx, n, false); err != nil {
				return err
			}
			f.runLocked(func() { version = n.Entry.Content })
		}
		switch {
		case version == nil:
			return tree.ErrOutdatedNode
		case version.GetSize() >= syscall.PathMax:
			return syscall.ENAMETOOLONG
		default:
			target = make([]byte, version.GetSize())
			return version.ReadAt(ctx, target, 0)
		}
	})
	return target, status
}

// recordFrameOpen may start to fetch the frames that follow n. The caller holds the mutex.
func (f *fileSystem) recordFrameOpen(n *node) {
	directory := n.getParent()
	directory.frames.RecordOpen(n.Name, n.Entry.Size, f.cache, func(name string) *content.Version {
		frame, _ := directory.ReadName(f.lifetime, name, false) // The program's own open reports an error.
		return frame.Content
	})
}

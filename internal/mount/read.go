//go:build linux

package mount

import (
	"context"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
)

func clipBuffer(buffer []byte, offset, fileSize int64) []byte {
	return buffer[:max(min(int64(len(buffer)), fileSize-offset), 0)]
}

// maxReplyParts is below the kernel's limit on the buffers of one writev.
const maxReplyParts = 1000

// viewResult lets the kernel copy from the buffers in which the members' replies arrived.
type viewResult struct {
	fuse.ReadResult
	view content.View
}

func (r viewResult) Slices() ([][]byte, fuse.Status) { return r.view.Parts, fuse.OK }

func (r viewResult) Done() { r.view.Release() }

func (f *fileSystem) Read(interrupted <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	var view content.View
	status := f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) (err error) {
		h := f.getHandle(in.Fh)
		if err = f.followAppends(ctx, h, int64(in.Offset)); err == nil {
			view, err = f.readFile(ctx, n, h, buffer[:in.Size], int64(in.Offset))
		}
		return err
	})
	if status != fuse.OK {
		return nil, status
	}
	if len(view.Parts) > maxReplyParts {
		view.Parts = [][]byte{slices.Concat(view.Parts...)}
	}
	result := viewResult{fuse.ReadResultVector(view.Parts), view}
	f.metrics.readBytes.Add(uint64(result.Size()))
	return result, status
}

// readFile returns up to len(buffer) bytes, for which it may use buffer. Reads of a file without unsaved changes are concurrent.
func (f *fileSystem) readFile(ctx context.Context, n *node, h *fileHandle, buffer []byte, offset int64) (content.View, error) {
	for {
		var version *content.Version
		var hasEdit, isFenced, isUnrefreshed bool
		f.runLocked(func() {
			version, hasEdit, isFenced, isUnrefreshed, h.unreadBase = n.entry.content, n.edit != nil, h.isFenced, h.isUnrefreshed, stamp{}
			h.recordReadSize(len(buffer))
		})
		if isUnrefreshed {
			return content.View{}, syscall.ESTALE
		}
		if isFenced {
			return content.View{}, engine.ErrLockLost
		}
		if !hasEdit {
			buffer = clipBuffer(buffer, offset, version.GetSize())
			h.readAhead.RecordRead(version, offset, int64(len(buffer)))
			return version.ViewRange(ctx, offset, offset+int64(len(buffer)))
		}
		if err := n.acquireLock(ctx); err != nil {
			return content.View{}, err
		}
		if e := n.edit; e != nil {
			buffer = clipBuffer(buffer, offset, e.size)
			err := e.draft.ReadAt(ctx, buffer, offset)
			n.releaseLock()
			return content.View{Parts: [][]byte{buffer}}, err
		}
		n.releaseLock()
	}
}

func (f *fileSystem) Readlink(interrupted <-chan struct{}, header *fuse.InHeader) (target []byte, _ fuse.Status) {
	status := f.serveRequest(interrupted, header, func(ctx context.Context, n *node) error {
		var version *content.Version
		if f.runLocked(func() { version = n.entry.content }); version == nil {
			if err := f.refreshNode(ctx, n, withoutContent); err != nil {
				return err
			}
			f.runLocked(func() { version = n.entry.content })
		}
		switch {
		case version == nil:
			return errOutdatedNode
		case version.GetSize() >= syscall.PathMax:
			return syscall.ENAMETOOLONG
		default:
			target = make([]byte, version.GetSize())
			return version.ReadAt(ctx, target, 0)
		}
	})
	return target, status
}

//go:build linux

package pinned

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/posixattr"
)

// GetAttr implements fuse.RawFileSystem.
func (f *FileSystem) GetAttr(interrupted <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(_ context.Context, r request) error {
		out.Attr = f.makeAttributes(r.node)
		out.SetTimeout(r.timeout)
		return nil
	})
}

// Access implements fuse.RawFileSystem.
func (f *FileSystem) Access(interrupted <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(_ context.Context, r request) error {
		if in.Mask&fuse.W_OK != 0 {
			return syscall.EROFS
		}
		return kernel.CheckAccess(r.entry.Mode, in.Uid, in.Mask)
	})
}

// Open implements fuse.RawFileSystem.
func (f *FileSystem) Open(interrupted <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if f.skipsOpens {
		return fuse.ENOSYS
	}
	return f.serveRequest(interrupted, &in.InHeader, func(_ context.Context, r request) error {
		if in.Flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY {
			return syscall.EROFS
		}
		out.OpenFlags = fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
		return kernel.CheckAccess(r.entry.Mode, in.Uid, fuse.R_OK)
	})
}

// Flush implements fuse.RawFileSystem. After ENOSYS, the kernel sends no flush for any file of the mount.
func (f *FileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status {
	if f.skipsOpens {
		return fuse.ENOSYS
	}
	return fuse.OK
}

// Fsync implements fuse.RawFileSystem.
func (*FileSystem) Fsync(<-chan struct{}, *fuse.FsyncIn) fuse.Status { return fuse.OK }

// loadContent takes the first read of n for its open.
func (f *FileSystem) loadContent(ctx context.Context, n *node) (*content.Version, error) {
	if version := n.content.Load(); version != nil {
		return version, nil
	}
	version, err := n.view.OpenContent(ctx, &n.entry)
	if err == nil && n.content.CompareAndSwap(nil, version) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		n.parent.frames.RecordOpen(n.entry.Name, n.entry.File.Size, f.caches.Content, n.parent.findContent)
		f.prefetchSiblings(n)
	}
	return version, err
}

// findContent returns nil unless it finds a file with name in the directory n.
func (n *node) findContent(name string) (version *content.Version) {
	ctx := n.view.store.Lifetime
	if entry, _ := n.view.FindEntry(ctx, &n.entry, name); entry != nil {
		version, _ = n.view.OpenContent(ctx, entry) // The program's own read reports an error.
	}
	return version
}

// Read implements fuse.RawFileSystem.
func (f *FileSystem) Read(interrupted <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	status := f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, r request) error {
		version, err := f.loadContent(ctx, r.node)
		if err != nil {
			return err
		}
		offset := int64(in.Offset)
		buffer = buffer[:max(min(int64(in.Size), version.GetSize()-offset), 0)]
		r.readAhead.RecordRead(version, offset, int64(len(buffer)))
		return version.ReadAt(ctx, buffer, offset)
	})
	if status != fuse.OK {
		return nil, status
	}
	f.ReadBytes.Add(uint64(len(buffer)))
	return fuse.ReadResultData(buffer), status
}

// Readlink implements fuse.RawFileSystem.
func (f *FileSystem) Readlink(interrupted <-chan struct{}, header *fuse.InHeader) (target []byte, _ fuse.Status) {
	status := f.serveRequest(interrupted, header, func(ctx context.Context, r request) error {
		if r.entry.File.Size >= syscall.PathMax {
			return syscall.ENAMETOOLONG
		}
		version, err := f.loadContent(ctx, r.node)
		if err != nil {
			return err
		}
		target = make([]byte, version.GetSize())
		return version.ReadAt(ctx, target, 0)
	})
	return target, status
}

// GetXAttr implements fuse.RawFileSystem.
func (f *FileSystem) GetXAttr(interrupted <-chan struct{}, header *fuse.InHeader, name string, output []byte) (size uint32, _ fuse.Status) {
	if _, isStored := posixattr.GetExtendedKey(name); !isStored {
		return 0, fuse.ENOTSUP
	}
	status := f.serveRequest(interrupted, header, func(_ context.Context, r request) (err error) {
		size, err = kernel.CopyExtendedValue(output, r.entry.DecodeAttributes(), name)
		return err
	})
	return size, status
}

// ListXAttr implements fuse.RawFileSystem.
func (f *FileSystem) ListXAttr(interrupted <-chan struct{}, header *fuse.InHeader, output []byte) (size uint32, _ fuse.Status) {
	status := f.serveRequest(interrupted, header, func(_ context.Context, r request) (err error) {
		size, err = kernel.CopyExtendedNames(output, r.entry.DecodeAttributes())
		return err
	})
	return size, status
}

// StatFs implements fuse.RawFileSystem. It shows the allocation's current usage.
func (f *FileSystem) StatFs(interrupted <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return f.serveRequest(interrupted, header, func(ctx context.Context, r request) error {
		state, err := r.getStore().ReadState(ctx)
		if err == nil {
			*out = kernel.MakeUsage(state)
		}
		return err
	})
}

// GetLk implements fuse.RawFileSystem.
func (*FileSystem) GetLk(_ <-chan struct{}, _ *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	out.Lk.Typ = syscall.F_UNLCK
	return fuse.OK
}

// SetLk grants each shared lock, because no exclusive one exists. A stored lock would also block the current file.
func (*FileSystem) SetLk(_ <-chan struct{}, in *fuse.LkIn) fuse.Status {
	if in.Lk.Typ == syscall.F_WRLCK {
		return fuse.Status(syscall.ENOLCK)
	}
	return fuse.OK
}

// SetLkw implements fuse.RawFileSystem.
func (f *FileSystem) SetLkw(interrupted <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return f.SetLk(interrupted, in)
}

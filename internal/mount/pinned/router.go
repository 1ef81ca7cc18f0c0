//go:build linux

package pinned

import "github.com/hanwen/go-fuse/v2/fuse"

// router sends each request to the file system that has its node. No handle of a view is writable, so it gets no write.
type router struct {
	fuse.RawFileSystem
	views *FileSystem
}

// NewRouter returns current with the nodes of views. current answers with FillSnapshotDirectory to give the kernel the first one.
func NewRouter(current fuse.RawFileSystem, views *FileSystem) fuse.RawFileSystem {
	return &router{current, views}
}

// selectTarget returns the file system that has nodeID.
func (r *router) selectTarget(nodeID uint64) fuse.RawFileSystem {
	if nodeID >= minNodeID {
		return r.views
	}
	return r.RawFileSystem
}

func (r *router) Init(server *fuse.Server) {
	r.RawFileSystem.Init(server)
	r.views.Init(server)
}

func (r *router) Forget(nodeID, lookupCount uint64) {
	r.selectTarget(nodeID).Forget(nodeID, lookupCount)
}

func (r *router) ReleaseDir(in *fuse.ReleaseIn) { r.selectTarget(in.NodeId).ReleaseDir(in) }

// CopyFileRange leaves a copy from a view to the kernel.
func (r *router) CopyFileRange(interrupted <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	if in.NodeId >= minNodeID {
		return 0, fuse.ENOTSUP
	}
	return r.RawFileSystem.CopyFileRange(interrupted, in)
}

func (r *router) Lookup(interrupted <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return r.selectTarget(header.NodeId).Lookup(interrupted, header, name, out)
}

func (r *router) GetAttr(interrupted <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return r.selectTarget(in.NodeId).GetAttr(interrupted, in, out)
}

func (r *router) Statx(interrupted <-chan struct{}, in *fuse.StatxIn, out *fuse.StatxOut) fuse.Status {
	return r.selectTarget(in.NodeId).Statx(interrupted, in, out)
}

func (r *router) Access(interrupted <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	return r.selectTarget(in.NodeId).Access(interrupted, in)
}

func (r *router) Readlink(interrupted <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	return r.selectTarget(header.NodeId).Readlink(interrupted, header)
}

func (r *router) GetXAttr(interrupted <-chan struct{}, header *fuse.InHeader, name string, output []byte) (uint32, fuse.Status) {
	return r.selectTarget(header.NodeId).GetXAttr(interrupted, header, name, output)
}

func (r *router) ListXAttr(interrupted <-chan struct{}, header *fuse.InHeader, output []byte) (uint32, fuse.Status) {
	return r.selectTarget(header.NodeId).ListXAttr(interrupted, header, output)
}

func (r *router) Open(interrupted <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return r.selectTarget(in.NodeId).Open(interrupted, in, out)
}

func (r *router) Read(interrupted <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	return r.selectTarget(in.NodeId).Read(interrupted, in, buffer)
}

func (r *router) Lseek(interrupted <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	return r.selectTarget(in.NodeId).Lseek(interrupted, in, out)
}

func (r *router) Ioctl(interrupted <-chan struct{}, in *fuse.IoctlIn, input []byte, out *fuse.IoctlOut, output []byte) fuse.Status {
	return r.selectTarget(in.NodeId).Ioctl(interrupted, in, input, out, output)
}

func (r *router) GetLk(interrupted <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return r.selectTarget(in.NodeId).GetLk(interrupted, in, out)
}

func (r *router) SetLk(interrupted <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return r.selectTarget(in.NodeId).SetLk(interrupted, in)
}

func (r *router) SetLkw(interrupted <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return r.selectTarget(in.NodeId).SetLkw(interrupted, in)
}

func (r *router) Flush(interrupted <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	return r.selectTarget(in.NodeId).Flush(interrupted, in)
}

func (r *router) Fsync(interrupted <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return r.selectTarget(in.NodeId).Fsync(interrupted, in)
}

func (r *router) Release(interrupted <-chan struct{}, in *fuse.ReleaseIn) {
	r.selectTarget(in.NodeId).Release(interrupted, in)
}

func (r *router) OpenDir(interrupted <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return r.selectTarget(in.NodeId).OpenDir(interrupted, in, out)
}

func (r *router) ReadDirPlus(interrupted <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return r.selectTarget(in.NodeId).ReadDirPlus(interrupted, in, out)
}

func (r *router) FsyncDir(interrupted <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return r.selectTarget(in.NodeId).FsyncDir(interrupted, in)
}

func (r *router) StatFs(interrupted <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return r.selectTarget(header.NodeId).StatFs(interrupted, header, out)
}

func (r *router) SetAttr(interrupted <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if in.NodeId >= minNodeID {
		return fuse.EROFS
	}
	return r.RawFileSystem.SetAttr(interrupted, in, out)
}

func (r *router) SetXAttr(interrupted <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if in.NodeId >= minNodeID {
		return fuse.EROFS
	}
	return r.RawFileSystem.SetXAttr(interrupted, in, name, value)
}

func (r *router) RemoveXAttr(interrupted <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if header.NodeId >= minNodeID {
		return fuse.EROFS
	}
	return r.RawFileSystem.RemoveXAttr(interrupted, header, name)
}

func (r *router) Create(interrupted <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	if in.NodeId >= minNodeID {
		return fuse.EROFS
	}
	return r.RawFileSystem.Create(interrupted, in, name, out)
}

func (r *router) Tmpfile(interrupted <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	if in.NodeId >= minNodeID {
		return fuse.EROFS
	}
	return r.RawFileSystem.Tmpfile(interrupted, in, out)
}

func (r *router) Mknod(interrupted <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if in.NodeId >= minNodeID {
		return fuse.EROFS
	}
	return r.RawFileSystem.Mknod(interrupted, in, name, out)
}

func (r *router) Mkdir(interrupted <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	if in.NodeId >= minNodeID {
		return fuse.EROFS
	}
	return r.RawFileSystem.Mkdir(interrupted, in, name, out)
}

func (r *router) Symlink(interrupted <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	if header.NodeId >= minNodeID {
		return fuse.EROFS
	}
	return r.RawFileSystem.Symlink(interrupted, header, target, name, out)
}

func (r *router) Link(interrupted <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	if max(in.NodeId, in.Oldnodeid) >= minNodeID {
		return fuse.EROFS
	}
	return r.RawFileSystem.Link(interrupted, in, name, out)
}

func (r *router) Rename(interrupted <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if max(in.NodeId, in.Newdir) >= minNodeID {
		return fuse.EROFS
	}
	return r.RawFileSystem.Rename(interrupted, in, oldName, newName)
}

func (r *router) Unlink(interrupted <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if header.NodeId >= minNodeID {
		return fuse.EROFS
	}
	return r.RawFileSystem.Unlink(interrupted, header, name)
}

func (r *router) Rmdir(interrupted <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if header.NodeId >= minNodeID {
		return fuse.EROFS
	}
	return r.RawFileSystem.Rmdir(interrupted, header, name)
}

//go:build linux

package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// SetLk refuses, because a lock that other mounts do not see would protect nothing.
func (f *fileSystem) SetLk(_ <-chan struct{}, in *fuse.LkIn) fuse.Status {
	if in.Lk.Typ == syscall.F_UNLCK {
		return fuse.OK
	}
	f.config.Logger.Warn("refused a lock: flock and fcntl locks are not supported", "path", f.describeNode(f.getNode(in.NodeId)))
	return fuse.Status(syscall.ENOLCK)
}

func (f *fileSystem) SetLkw(interrupted <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return f.SetLk(interrupted, in)
}

func (*fileSystem) GetLk(<-chan struct{}, *fuse.LkIn, *fuse.LkOut) fuse.Status {
	return fuse.Status(syscall.ENOLCK)
}

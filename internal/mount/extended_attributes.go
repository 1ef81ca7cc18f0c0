//go:build linux

package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/edits"
	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// sambaAttribute is read by Samba for each file and directory that it opens.
const sambaAttribute = "user.DOSATTRIB"

// reservedAttributes stand for those that a later save adds, which must not fail for lack of space.
var reservedAttributes = []history.Attribute{{Value: string(make([]byte, 256))}, {}, {}}

func (f *fileSystem) readAttributes(ctx context.Context, n *node) (attributes map[string]string, err error) {
	err = f.refreshIfExpired(ctx, n)
	f.runLocked(func() { attributes = n.getAttributes() })
	return attributes, err
}

func (f *fileSystem) GetXAttr(interrupted <-chan struct{}, header *fuse.InHeader, name string, output []byte) (size uint32, _ fuse.Status) {
	if _, isStored := posixattr.GetExtendedKey(name); !isStored {
		return 0, fuse.ENOTSUP
	}
	if name == sambaAttribute {
		f.isUsedBySamba.Store(true)
	}
	status := f.serveRequest(interrupted, header, func(ctx context.Context, n *node) error {
		attributes, err := f.readAttributes(ctx, n)
		if err != nil {
			return err
		}
		size, err = kernel.CopyExtendedValue(output, attributes, name)
		return err
	})
	return size, status
}

func (f *fileSystem) ListXAttr(interrupted <-chan struct{}, header *fuse.InHeader, output []byte) (size uint32, _ fuse.Status) {
	status := f.serveRequest(interrupted, header, func(ctx context.Context, n *node) error {
		attributes, err := f.readAttributes(ctx, n)
		if err != nil {
			return err
		}
		size, err = kernel.CopyExtendedNames(output, attributes)
		return err
	})
	return size, status
}

func (f *fileSystem) SetXAttr(interrupted <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return f.changeExtendedAttribute(interrupted, &in.InHeader, name, new(posixattr.FormatExtendedValue(value)), in.Flags)
}

func (f *fileSystem) RemoveXAttr(interrupted <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.changeExtendedAttribute(interrupted, header, name, nil, unix.XATTR_REPLACE)
}

// changeExtendedAttribute removes the attribute if value is nil. flags are those of setxattr(2).
func (f *fileSystem) changeExtendedAttribute(
	interrupted <-chan struct{}, header *fuse.InHeader, name string, value *string, flags uint32,
) fuse.Status {
	key, isStored := posixattr.GetExtendedKey(name)
	if !isStored {
		return fuse.ENOTSUP
	}
	return f.serveRequest(interrupted, header, func(ctx context.Context, n *node) error {
		attributes, err := f.readAttributes(ctx, n)
		changes := edits.AttributeChanges{key: value}
		encoded := append(engine.EncodeAttributes(changes.ApplyTo(attributes)), reservedAttributes...)
		switch _, exists := attributes[key]; {
		case err != nil:
			return err
		case exists && flags&unix.XATTR_CREATE != 0:
			return syscall.EEXIST
		case !exists && flags&unix.XATTR_REPLACE != 0:
			return syscall.ENODATA
		case value != nil && history.ValidateAttributes(encoded) != nil:
			return syscall.ENOSPC
		default:
			return f.changeAttributes(ctx, n, header, changes)
		}
	})
}

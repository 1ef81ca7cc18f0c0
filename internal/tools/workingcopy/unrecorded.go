package workingcopy

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// A command that cannot save its record leaves these extended attributes in the working copy.
const (
	// outdatedAttribute is on a directory. The Bases of its files may be outdated if their ChangeTime is at most this decimal value.
	outdatedAttribute = "user.ostraka.outdated"
	// baseAttribute is on a fetched file, and has its Base.
	baseAttribute    = "user.ostraka.base"
	maxAttributeSize = 1024
)

func readAttribute(path, name string) ([]byte, error) {
	value := make([]byte, maxAttributeSize)
	size, err := unix.Lgetxattr(path, name, value)
	return value[:max(size, 0)], err
}

// readOutdatedTime returns the outdatedAttribute of directory, or 0 if it has none.
func readOutdatedTime(directory string) (changeTime int64, isSupported bool) {
	value, err := readAttribute(directory, outdatedAttribute)
	changeTime, _ = strconv.ParseInt(string(value), 10, 64)
	return changeTime, !errors.Is(err, errors.ErrUnsupported)
}

// isSticky reports whether only the owner of directory can set its attributes, although others may write to it.
func isSticky(directory string) bool {
	info, err := os.Stat(directory)
	return err == nil && info.Mode()&fs.ModeSticky != 0
}

// MarkOutdatedBase replaces BeginUpload and BeginDownload if the record cannot be saved.
func (r *Record) MarkOutdatedBase(f *File) {
	if f.Base == nil {
		return
	}
	directory := r.getLocalPath(getDirectoryKey(r.makeKey(f)))
	if outdatedTime, _ := readOutdatedTime(directory); outdatedTime < f.Base.Local.ChangeTime {
		// The command reports that the record was not saved. A refusal of the transfer would leave an edit without a second copy.
		_ = unix.Lsetxattr(directory, outdatedAttribute, strconv.AppendInt(nil, f.Base.Local.ChangeTime, 10), 0)
	}
}

// makeAttributePrefix binds a baseAttribute to one pair of a local and a stored path, because a rename or a copy carries it along.
func (r *Record) makeAttributePrefix(key string) []byte {
	return fmt.Appendf(nil, "%016x:", xxh3.HashString(filepath.Base(r.path)+key))
}

// SaveBaseInFile replaces SetBase if the record cannot be saved. f must be a download that is on the disk.
func (r *Record) SaveBaseInFile(f *File) {
	key, base := r.makeKey(f), f.MakeBase()
	if f.Type == fs.ModeSymlink {
		r.saveFetchedLink(key, &base.Local)
		return
	}
	path, value := r.getLocalPath(key), base64.StdEncoding.AppendEncode(r.makeAttributePrefix(key), codec.Encode(&base))
	// Without it, the next change of f is a conflict.
	_ = changeAttribute(path, func() error { return unix.Lsetxattr(path, baseAttribute, value, 0) })
}

// changeAttribute makes a read-only file at path writable during change, because the kernel requires that for an attribute.
func changeAttribute(path string, change func() error) error {
	if err := change(); !errors.Is(err, unix.EACCES) {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return errors.Join(file.Chmod(info.Mode()|unix.S_IWUSR), change(), file.Chmod(info.Mode()))
}

// DeleteBaseInFile follows an upload of the file at path that no record covers.
func DeleteBaseInFile(path string) {
	if _, err := readAttribute(path, baseAttribute); err == nil {
		_ = changeAttribute(path, func() error { return unix.Lremovexattr(path, baseAttribute) }) // An upload needs no write access.
	}
}

// readBaseInFile returns nil unless SaveBaseInFile has written a Base for f.
func (r *Record) readBaseInFile(f *File) *Base {
	if f.Type == fs.ModeSymlink {
		return r.findFetchedLink(f)
	}
	key := r.makeKey(f)
	value, _ := readAttribute(r.getLocalPath(key), baseAttribute)
	text, hasPrefix := bytes.CutPrefix(value, r.makeAttributePrefix(key))
	encoded, err := base64.StdEncoding.AppendDecode(nil, text)
	var base Base
	if !hasPrefix || err != nil || codec.Decode(encoded, &base) != nil {
		return nil
	}
	return &base
}

// applyUnrecordedTransfers corrects f.Base by the extended attributes.
func (r *Record) applyUnrecordedTransfers(f *File) {
	if f.Local == nil && !f.Type.IsDir() && classifyStored(f) == touched {
		outdatedTime, _ := readOutdatedTime(r.getLocalPath(getDirectoryKey(r.makeKey(f))))
		f.Base.MayBeOutdated = f.Base.MayBeOutdated || f.Base.Local.ChangeTime <= outdatedTime
		f.isShared = r.hasOtherAccount(f)
	}
	if f.Local == nil || f.Stored == nil || f.Type.IsDir() {
		return
	}
	if f.Base != nil && (!hasChangedStat(f) || f.Base.Version == f.Stored.Version) {
		return
	}
	key := r.makeKey(f)
	directory := r.getLocalPath(getDirectoryKey(key))
	outdatedTime, isSupported := readOutdatedTime(directory)
	// With the old modification time, a new change time is no sign of an undo: the attribute itself sets that, and so can a mount.
	if base := r.readBaseInFile(f); base != nil && (f.Base == nil || f.Base.Local.ChangeTime < base.Local.ChangeTime) {
		f.Base, f.HasBaseInFile = base, true
		isRewritten := base.Local.ModTime != f.Local.ModTime || base.Local.Inode != f.Local.Inode
		base.MayBeOutdated = isRewritten || base.Local.ChangeTime <= outdatedTime
		r.updates[key] = codec.Encode(base)
	} else if f.Base != nil {
		outdatedTime = max(outdatedTime, readAccountMark(filepath.Dir(r.path), directory).earlierTime)
		isMarked := outdatedTime != 0 && f.Base.Local.ChangeTime <= outdatedTime
		cannotBeMarked := f.Base.Local.ModTime != f.Local.ModTime && (!isSupported || isSticky(directory))
		f.Base.MayBeOutdated = f.Base.MayBeOutdated || isMarked || cannotBeMarked
	}
}

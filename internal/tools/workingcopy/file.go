// Package workingcopy decides what get -r and put -r do with each file, and keeps the record that those decisions need.
//
// The record has a Base for each file: a local state and a stored version that had the same content. A side that differs from the
// Base has changed. A change is transferred only to a side that has not changed, so no transfer destroys an edit.
// A Base stays true when it is outdated: both sides then seem changed, and their contents are compared.
// Therefore the record is written after the transfer, and an update that a crash loses destroys no content.
// The exception is a side that returns to the content of an outdated Base: see Record.BeginUpload, Base.MayBeOutdated
// and File.HasIntermediateEdit.
// Without a Base, different content is a conflict.
package workingcopy

import (
	"io/fs"
	"syscall"
	"time"
)

// timestampResolution is that of FAT, the coarsest among common filesystems.
const timestampResolution = 2 * time.Second

// Digest is a hash of a file's content. The zero value means unknown.
type Digest [16]byte

// Timestamp is a Unix time. Unlike a count of nanoseconds, it covers the years before 1678 and after 2262.
type Timestamp struct{ Seconds, Nanoseconds int64 }

// MakeTimestamp converts instant.
func MakeTimestamp(instant time.Time) Timestamp {
	return Timestamp{instant.Unix(), int64(instant.Nanosecond())}
}

// GetTime reverses MakeTimestamp.
func (t Timestamp) GetTime() time.Time { return time.Unix(t.Seconds, t.Nanoseconds) }

// Local is the state of a local file, symbolic link or directory.
type Local struct {
	// Size is 0 for a directory.
	Size int64
	// Mode has the type and the permissions.
	Mode    fs.FileMode
	ModTime Timestamp
	// ChangeTime, in Unix nanoseconds, and Inode reveal an edit that keeps Size and ModTime, because a program cannot set them.
	ChangeTime int64
	Inode      uint64
	// IsRecent means that the state was read so soon after ModTime that a further write could leave both times as they are.
	IsRecent bool
	// HasHardLinks is not recorded.
	HasHardLinks bool
	Digest       Digest
}

// NewLocal converts the result of a stat call that has just returned.
func NewLocal(info fs.FileInfo) *Local {
	local := &Local{Mode: info.Mode() & (fs.ModeType | fs.ModePerm), ModTime: MakeTimestamp(info.ModTime())}
	if !info.IsDir() {
		status := info.Sys().(*syscall.Stat_t)
		local.Size, local.ChangeTime, local.Inode = info.Size(), getChangeTime(status), status.Ino
		local.HasHardLinks = status.Nlink > 1
		local.IsRecent = time.Since(info.ModTime()).Abs() < timestampResolution
	}
	return local
}

// HasSameStat reports whether the stat calls behind l and other returned the same values.
func (l *Local) HasSameStat(other *Local) bool {
	return l.Size == other.Size && l.Mode == other.Mode && l.ModTime == other.ModTime &&
		l.ChangeTime == other.ChangeTime && l.Inode == other.Inode
}

// hasFutureTime reports whether a program has set ModTime ahead of the clock. No write sets it after ChangeTime.
func (l *Local) hasFutureTime() bool {
	return l.ModTime.GetTime().After(time.Unix(0, l.ChangeTime).Add(timestampResolution))
}

// isOlderFile reports whether l is another file than base, and has not changed since before base did.
// A rename updates ChangeTime, so l came with a replaced directory, and is no edit of base.
func (l *Local) isOlderFile(base *Local) bool {
	// A rollback of the filesystem can keep the inode. A small difference alone can be due to rounding.
	isOtherFile := l.Inode != base.Inode || l.Size != base.Size || base.ChangeTime-l.ChangeTime > int64(timestampResolution)
	return isOtherFile && l.ChangeTime < base.ChangeTime
}

// Stored is the state of a file in the allocation.
type Stored struct {
	Path    string
	Version uint64
	ETag    string
	Size    int64
	// Mode has the type, and if HasMode also the permissions.
	Mode    fs.FileMode
	HasMode bool
	// ModTime is the file's attribute, if HasModTime.
	ModTime    Timestamp
	HasModTime bool
	// WriteTime is when Version was written, in Unix nanoseconds by the cluster's clocks.
	WriteTime int64
}

// Base is a local state and a stored version that have the same content.
type Base struct {
	Local   Local
	Version uint64
	// ETag is empty if it is unknown.
	ETag       string
	StoredMode fs.FileMode
	// MayBeOutdated means that a later transfer may be unrecorded, so a local file with this content can be an undo.
	MayBeOutdated bool
	// IsFetched means that a download has created the local file or changed its content, at this Base or an earlier one.
	IsFetched bool
	// Parents has the identities of the directories that held the file, in the order of Record.listParents.
	Parents HashList
	// ReplacedFiles has the earlier Bases whose content a download has replaced, oldest first: see HashList.appendFile.
	ReplacedFiles HashList
	// IsDownload means that a download has set the content or the modification time of Local, and no local write has since.
	IsDownload bool
	// FutureFiles has the earlier Bases with a future modification time, which cannot show that a copy of one is earlier.
	FutureFiles HashList
}

// Comparison is the result of reading a file's content on both sides.
type Comparison uint8

// The values of Comparison.
const (
	NotCompared Comparison = iota
	ContentEqual
	ContentDifferent
)

// File is one name with one file type. Local, Stored and Base are nil where it is absent.
type File struct {
	// Name is relative to the working copy, without a trailing slash. It is empty for the top directory.
	Name string
	// Type is 0, fs.ModeDir or fs.ModeSymlink.
	Type   fs.FileMode
	Local  *Local
	Stored *Stored
	Base   *Base
	// HasIntermediateEdit means that the stored file may have had other content between Base and Stored, which have the same.
	// The local file can then be an unrecorded download of that content.
	HasIntermediateEdit bool
	Comparison          Comparison
	// Action is set by Policy.PlanTree.
	Action Action
	// ReplacedName is set by Policy.PlanTree if the file is at or below a name that changes its type.
	ReplacedName string
	// IsInBackup means that a backup has replaced the file's directory, so content that differs from Base is no edit of it.
	IsInBackup bool
	// HasBaseInFile means that Base is that of Record.SaveBaseInFile. A download replaces it with the file.
	HasBaseInFile bool
	// hasInvalidBase means that Base is nil because it describes another local file. The file is then not new on either side.
	hasInvalidBase bool
	// isShared means that Local is absent, and that another account may have stored that deletion already.
	isShared bool
}

// MakeBase returns the Base for a file whose two sides have the same content.
func (f *File) MakeBase() Base {
	base := Base{Local: *f.Local, Version: f.Stored.Version, ETag: f.Stored.ETag, StoredMode: f.Stored.Mode}
	base.Local.HasHardLinks = false
	if base.Local.Digest == (Digest{}) && f.Base != nil && f.Local.HasSameStat(&f.Base.Local) {
		base.Local.Digest = f.Base.Local.Digest
	}
	if f.Base == nil {
		return base
	}
	base.IsFetched, base.ReplacedFiles, base.FutureFiles = f.Base.IsFetched, f.Base.ReplacedFiles, f.Base.FutureFiles
	base.IsDownload = f.Base.IsDownload && base.hasSameContentAndTime(f.Base)
	if previous := &f.Base.Local; !f.Type.IsDir() && previous.hasFutureTime() && previous.ModTime.Seconds != f.Local.ModTime.Seconds {
		base.FutureFiles = base.FutureFiles.appendFile(previous)
	}
	return base
}

func (b *Base) hasSameContentAndTime(other *Base) bool {
	return b.ETag == other.ETag && b.Local.ModTime == other.Local.ModTime
}

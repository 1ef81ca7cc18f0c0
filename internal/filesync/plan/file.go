// Package plan decides what a transfer of a tree does with each file. It performs no I/O.
//
// The record of a working copy has a Base for each file: a local state and a stored version that had the same content.
// A side that differs from the Base has changed. A change is transferred only to a side that has not changed,
// so no transfer destroys an edit. Without a Base, or with one that is in Doubt, different content is a conflict.
package plan

import (
	"cmp"
	"io/fs"
	"time"
)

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

// HasSameStat reports whether the stat calls behind l and other returned the same values.
func (l *Local) HasSameStat(other *Local) bool {
	return l.Size == other.Size && l.Mode == other.Mode && l.ModTime == other.ModTime &&
		l.ChangeTime == other.ChangeTime && l.Inode == other.Inode
}

// Stored is the state of a file in the allocation.
type Stored struct {
	Path    string
	Version uint64
	// ETag and Digest are those of client.FileInfo.
	ETag, Digest string
	Size         int64
	// Mode has the type, and if HasMode also the permissions.
	Mode    fs.FileMode
	HasMode bool
	// ModTime is the file's attribute, if HasModTime.
	ModTime    Timestamp
	HasModTime bool
	Attributes map[string]string
}

// getContentID is equal only for equal content, unlike an MD5. Every put has a digest, so none can imitate a file without one.
func (s *Stored) getContentID() string { return cmp.Or(s.Digest, "etag:"+s.ETag) }

// Base is a local state and a stored version that have the same content.
type Base struct {
	Local   Local
	Version uint64
	// ContentID is that of the stored file, or empty if it is unknown. An earlier release has recorded its ETag instead.
	ContentID  string
	StoredMode fs.FileMode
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
	// Name is relative to the directory of the command, without a trailing slash. It is empty for that directory.
	Name string
	// LocalPath is absolute, and its directory has no symbolic link. The record sets it, with Entry and ReplacedParentCount.
	LocalPath string
	// Type is 0, fs.ModeDir or fs.ModeSymlink.
	Type   fs.FileMode
	Local  *Local
	Stored *Stored
	Entry
	// ReplacedParentCount is the number of innermost parent directories that are absent, or are not the recorded ones.
	ReplacedParentCount int
	// IsRecordCopied means that the Entry was last written in another copy of the working copy. The record sets it.
	IsRecordCopied bool
	Comparison     Comparison
	// IsRepeatedCreation is set by ResolveIntent if an interrupted upload may have created the file, which is not stored now.
	IsRepeatedCreation bool
	// Action is set by Policy.PlanTree.
	Action Action
	// ReplacedName is set by Policy.PlanTree if the file is at or below a name that changes its type.
	ReplacedName string
	// IsStoredUnreadable means that an upload must send the content, although the stored metadata describes the same.
	IsStoredUnreadable bool
	// Source is set by FindSources if an upload need not send the content: it is the file itself, or the one that it renames.
	Source *File
}

// IsDeletion reports whether the command deletes f at the destination.
func (f *File) IsDeletion() bool { return f.Action == Delete }

// NeedsWrite reports whether the command changes f at the destination.
func (f *File) NeedsWrite() bool { return f.Action == Transfer || f.Action == Delete }

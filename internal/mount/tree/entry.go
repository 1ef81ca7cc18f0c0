//go:build linux

package tree

import (
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Stamp identifies one version of one file's content.
type Stamp struct{ FileID, ContentVersion uint64 }

// MakeCondition requires that path has s. A field that is 0 matches any value.
func (s Stamp) MakeCondition(path string) history.Condition {
	return history.Condition{Kind: history.ConditionFile, Path: path, FileID: s.FileID, ContentVersion: s.ContentVersion}
}

// Entry is the stored state of a name.
type Entry struct {
	// fileID is 0 if the name is absent. ContentVersion is 0 for an unpublished file, and for a directory without a marker.
	Stamp
	// AppendBase is equal for versions that differ only by appends.
	AppendBase uint64
	FileType   fs.FileMode
	// Suffix follows the name in the stored path.
	Suffix                  string
	Size                    int64
	ContentTime, ChangeTime time.Time
	// Attributes is never modified.
	Attributes map[string]string
	// Digest is valid only in the result of a read, because a save does not update it.
	Digest history.ContentDigest
	// FileVersion is the history.File.Version that had attributes, or a lower one.
	FileVersion uint64
	// Content is nil if the extents were not read.
	Content *content.Version
	// Version is a version of the allocation at which the entry was current, and ReadAt a time.
	Version uint64
	ReadAt  time.Time
	// AttributeVersion, if above version, is that of this mount's last change of attributes.
	AttributeVersion uint64
	// IsRemoved means that nothing had the directory's path at version, and hasSuccessor that another directory has it since.
	IsRemoved, hasSuccessor bool
	// isConfirmedBelow means that the entry is no new reading, but that an unchanged marker below it has confirmed its whole path.
	isConfirmedBelow bool
	// hasContentAtMarkerPath means that a file with content has the path of the directory's marker, and is none.
	hasContentAtMarkerPath bool
}

// IsPresent reports whether the name has a file, a link or a directory.
func (e *Entry) IsPresent() bool { return e.FileID != 0 }

// IsStored is false for an absent name, an unpublished file, and a directory without a marker.
func (e *Entry) IsStored() bool { return e.ContentVersion != 0 }

// GetSaveBase returns the version that a save in place replaces.
func (e *Entry) GetSaveBase() content.Base {
	return content.Base{FileID: e.FileID, ContentVersion: e.ContentVersion, Version: e.FileVersion}
}

// GetRemainingTimeout returns how much longer the entry may be used without a quorum read.
func (e *Entry) GetRemainingTimeout() time.Duration {
	return CacheTimeout - min(time.Since(e.ReadAt), CacheTimeout)
}

// MakeEntry converts the file at a stored path. The caller sets Version, ReadAt and Content.
func MakeEntry(path string, file *history.File) Entry {
	attributes := engine.DecodeAttributes(file.Attributes)
	fileType := posixattr.Decode(path, file.Size, attributes).Mode.Type()
	return Entry{
		Stamp: Stamp{file.ID, file.ContentVersion}, AppendBase: file.GetAppendBase(), Digest: file.Digest,
		FileType: fileType, Suffix: path[len(posixattr.GetLocalName(path, fileType)):], Size: file.Size,
		ContentTime: time.Unix(0, file.ContentTime), ChangeTime: time.Unix(0, file.Time), Attributes: attributes, FileVersion: file.Version,
	}
}

// MakeImplicitDirectory returns the entry of a directory without a marker. Every mount derives the same ID.
func (t *Tree) MakeImplicitDirectory(path string) Entry {
	return Entry{
		Stamp: Stamp{FileID: deriveDirectoryID(path)}, FileType: fs.ModeDir, Suffix: "/",
		ContentTime: t.startedAt, ChangeTime: t.startedAt,
	}
}

func deriveDirectoryID(path string) uint64 { return MakeFileID(xxh3.HashString(path)) }

// MakeEntrySource returns the source from which the content of stored is fetched.
func (v *Volume) MakeEntrySource(path string, stored *Entry) content.Source {
	return v.MakeSource(engine.ReadFile{Path: path, ContentVersion: stored.ContentVersion, Version: stored.Version})
}

// MakeNewEntry returns an entry that is not stored yet. It has its ID already, so that its inode number never changes.
func MakeNewEntry(mode fs.FileMode) Entry {
	now := time.Now()
	return Entry{
		Stamp: Stamp{FileID: MakeFileID(rand.Uint64())}, FileType: mode.Type(), Suffix: posixattr.GetStoredPath("", mode),
		Attributes:  posixattr.Metadata{Mode: mode, HasMode: true, ModTime: now}.EncodeForSameContent(nil),
		ContentTime: now, ChangeTime: now, ReadAt: now,
	}
}

// MakeFileID turns random or hashed bits into an ID that a client may propose.
func MakeFileID(bits uint64) uint64 {
	return bits%history.ProposedFileIDBit | history.ProposedFileIDBit
}

// ApplyResult follows a commit that changed the entry.
func (e *Entry) ApplyResult(result *history.Result) {
	e.Version, e.ChangeTime = result.Version, time.Unix(0, result.Time)
}

// ApplyContentResult follows a commit whose last write of content was the entry's.
func (e *Entry) ApplyContentResult(result *history.Result) {
	e.ApplyResult(result)
	e.Stamp, e.AppendBase = Stamp{result.FileID, result.ContentVersion}, result.ContentVersion
	e.ContentTime, e.ReadAt, e.FileVersion = e.ChangeTime, time.Now(), result.Version
}

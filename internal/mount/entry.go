//go:build linux

package mount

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

// stamp identifies one version of one file's content.
type stamp struct{ fileID, contentVersion uint64 }

func (s stamp) makeCondition(path string) history.Condition {
	return history.Condition{Kind: history.ConditionFile, Path: path, FileID: s.fileID, ContentVersion: s.contentVersion}
}

// entry is the stored state of a name.
type entry struct {
	// fileID is 0 if the name is absent. contentVersion is 0 for an unpublished file, and for a directory without a marker.
	stamp
	// appendBase is equal for versions that differ only by appends.
	appendBase uint64
	fileType   fs.FileMode
	// suffix follows the name in the stored path.
	suffix                  string
	size                    int64
	contentTime, changeTime time.Time
	// attributes is never modified.
	attributes map[string]string
	// digest is valid only in the result of a read, because a save does not update it.
	digest history.ContentDigest
	// fileVersion is the history.File.Version that had attributes, or a lower one.
	fileVersion uint64
	// content is nil if the extents were not read.
	content *content.Version
	// version is a version of the allocation at which the entry was current, and readAt a time.
	version uint64
	readAt  time.Time
	// attributeVersion, if above version, is that of this mount's last change of attributes.
	attributeVersion uint64
	// isRemoved means that nothing had the directory's path at version, and hasSuccessor that another directory has it since.
	isRemoved, hasSuccessor bool
	// hasContentAtMarkerPath means that a file with content has the path of the directory's marker, and is none.
	hasContentAtMarkerPath bool
}

func (e *entry) isPresent() bool { return e.fileID != 0 }

func (e *entry) isStored() bool { return e.contentVersion != 0 }

func (e *entry) getSaveBase() content.Base {
	return content.Base{FileID: e.fileID, ContentVersion: e.contentVersion, Version: e.fileVersion}
}

func hasOtherAttributes(err error) bool { return content.HasOtherAttributes(findFailedCondition(err)) }

// getRemainingTimeout returns how much longer the entry may be used without a quorum read.
func (e *entry) getRemainingTimeout() time.Duration {
	return cacheTimeout - min(time.Since(e.readAt), cacheTimeout)
}

func makeEntry(path string, file *history.File) entry {
	attributes := engine.DecodeAttributes(file.Attributes)
	fileType := posixattr.Decode(path, file.Size, attributes).Mode.Type()
	return entry{
		stamp: stamp{file.ID, file.ContentVersion}, appendBase: file.GetAppendBase(), digest: file.Digest,
		fileType: fileType, suffix: path[len(posixattr.GetLocalName(path, fileType)):], size: file.Size,
		contentTime: time.Unix(0, file.ContentTime), changeTime: time.Unix(0, file.Time), attributes: attributes, fileVersion: file.Version,
	}
}

// makeImplicitDirectory returns the entry of a directory without a marker. Every mount derives the same ID.
func (f *fileSystem) makeImplicitDirectory(path string) entry {
	return entry{
		stamp: stamp{fileID: deriveDirectoryID(path)}, fileType: fs.ModeDir, suffix: "/",
		contentTime: f.startedAt, changeTime: f.startedAt,
	}
}

func deriveDirectoryID(path string) uint64 { return makeFileID(xxh3.HashString(path)) }

func (v *volume) makeEntrySource(path string, stored *entry) content.Source {
	return v.MakeSource(engine.ReadFile{Path: path, ContentVersion: stored.contentVersion, Version: stored.version})
}

// makeNewEntry returns an entry that is not stored yet. It has its ID already, so that its inode number never changes.
func makeNewEntry(mode fs.FileMode) entry {
	now := time.Now()
	return entry{
		stamp: stamp{fileID: makeFileID(rand.Uint64())}, fileType: mode.Type(), suffix: posixattr.GetStoredPath("", mode),
		attributes:  posixattr.Metadata{Mode: mode, HasMode: true, ModTime: now}.EncodeForSameContent(nil),
		contentTime: now, changeTime: now, readAt: now,
	}
}

func makeFileID(bits uint64) uint64 {
	return bits%history.ProposedFileIDBit | history.ProposedFileIDBit
}

// applyResult follows a commit that changed the entry.
func (e *entry) applyResult(result *history.Result) {
	e.version, e.changeTime = result.Version, time.Unix(0, result.Time)
}

// applyContentResult follows a commit whose last write of content was the entry's.
func (e *entry) applyContentResult(result *history.Result) {
	e.applyResult(result)
	e.stamp, e.appendBase = stamp{result.FileID, result.ContentVersion}, result.ContentVersion
	e.contentTime, e.readAt, e.fileVersion = e.changeTime, time.Now(), result.Version
}

package history

import (
	"cmp"

	"github.com/zeebo/xxh3"
)

// A file's ID is a content version, unless it has one of these bits.
const (
	// ProposedFileIDBit must be set in a random ID that a writer proposes for a new file in Change.FileID.
	ProposedFileIDBit = 1 << 62
	// derivedFileIDBit is set in the ID of a file that was written before format 3.
	derivedFileIDBit = 1 << 61
)

// deriveIdentity completes a file at path that was written before format 3, and returns it. f may be nil.
// Its path and version stay the same until a change stores these values, so the upgrade rewrites no file.
func (f *File) deriveIdentity(path string) *File {
	if f != nil && f.ID == 0 {
		f.ID = derivedFileIDBit | xxh3.HashStringSeed(path, f.Version)%derivedFileIDBit
		f.ContentVersion, f.ContentTime = f.ID, f.Time
	}
	return f
}

// assignIdentity makes file a new content version of the file with id, or a new file if id is 0, and returns it.
func (a *applier) assignIdentity(file *File, id uint64) *File {
	if !a.isLegacy() {
		a.state.LastContentVersion++
		file.appendBase = 0
		file.ID, file.ContentVersion, file.ContentTime = cmp.Or(id, a.state.LastContentVersion), a.state.LastContentVersion, a.state.Time
		a.result.FileID, a.result.ContentVersion = file.ID, file.ContentVersion
	}
	return file
}

// HasIdentity reports whether the file has id and contentVersion. 0 matches any value.
func (f *File) HasIdentity(id, contentVersion uint64) bool {
	return cmp.Or(id, f.ID) == f.ID && cmp.Or(contentVersion, f.ContentVersion) == f.ContentVersion
}
